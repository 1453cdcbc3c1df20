# Revisions lacked a change to an unlogged partition that was then wholly overwritten

## Who found it

The model that was fixing the follower.

## How it showed

A partition's row was changed while it was unlogged, over 32 MiB were written, and then every row of the partition was written again. A revision within that backlog lacked the first change.

## Cause

The audit sees only the last state of each row. It doubted the earlier states only if a rewritten partition had a row that the stream left alone.

## Fix

Each rewrite makes and drops a table named `pg_temp_OID`, and so leaves exactly one dead entry of that name in `pg_type`, which the slot keeps. The audit counts them as it does departed partitions. An unlogged spell takes two, or one for a partition that began unlogged. With that many, the backlog applies at one revision, or the follower stops. A `TRUNCATE` leaves none, so a reload raises no doubt.

The same name in `pg_class` was not chosen, since a rewrite updates that entry a varying number of times.

## Test

`FollowDoubtsTest`: `anUnloggedChangeInAPartitionThatWasWhollyOverwritten` and `aPartitionThatBeganUnloggedAndWasTruncated`. `ordinaryWorkOnPartitionsLeavesNoDoubt` now has a `VACUUM FULL` too.

## Cost

One query for each rewritten partition in an audit. Two `VACUUM FULL`s of a partition that is empty or wholly overwritten look the same, as does one of a new partition, and an earlier one counts for as long as another slot keeps its entry. They now stop the follower if its backlog passes a stage's limits or a third of its heap.
