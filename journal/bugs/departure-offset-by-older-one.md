# The follower missed a partition that came and went, if an older one's record went too

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

A partition was dropped before the copy, while a long reader was at work. With the follower down, the reader ended, and a filled table was attached and detached around 32 MiB of writes. A revision lacked its rows. The same could happen while a migration or an `ANALYZE` had the table locked.

## Cause

`Departures` kept only the number of dead entries in `pg_inherits` under the followed tables. One went and one came, so it stayed the same. And it ignored a rise while the table was locked, since an uncommitted entry counts too.

## Fix

The entries now have identities. The index on the child's id counts dead entries in any range, so narrowing ranges finds each child. Its id and the `xmin` of its `pg_class` entry, which each attach and detach changes, never come again. A new such trace is a doubt, unless:

- the followed tables have no unseen entry, or no more than before while every known trace is still there;
- the child is an index, has never been detached, or is being made by an open transaction.

The copy now takes its account before it makes the slot. It took it afterwards, and so could pass over a partition that came and went in between.

| Not chosen | Why |
| --- | --- |
| Trust the count while the oldest snapshot has not moved | By reading, an entry can outlast that and go at a later vacuum |
| Doubt whenever there is any dead entry | Another slot can keep one for ever, and then every large backlog would stop the follower |

## Test

`FollowDoubtsTest`: `aPartitionThatLeftBeforeTheCopyHidesNoOther`, `aPartitionThatLeftBeforeTheCopyAndAgain` and `anOpenMigrationHidesNoPartitionThatCameAndWent`. Two more check that other tables' partitions stop nothing.

## Cost

While the followed tables have an unseen entry, each commit takes four more queries, and eight more for a new trace; not measured. The bookmark's `departures` is a list, with a line for each trace in the database. If an old trace goes or changes, another stays, and an unfollowed table loses a partition, the follower can't tell, and has a doubt.
