# The follower went on after a failover had lost transactions

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

After a failover to an asynchronous standby that had the slot, the graph kept five rows that were lost, and lacked one written since.

## Cause

The only test was whether the log is shorter than the bookmark, which ends once the new log has grown.

## Fix

The bookmark keeps the last transaction's position, id and commit time, and the slot is confirmed only up to that transaction. Each new stream must begin with it.
A copy has no transaction, so there the slot must be exactly at the copy. Comparing timelines was rejected, since a snapshot of a disk keeps its timeline.
A stop whose cause may vanish is also kept in the bookmark. The first attempt kept every stop, [which was wrong](stray-follower-stops-the-real-one.md).

## Test

`FollowHistoryTest`.

## Cost

Each connection reads the last transaction again, and PostgreSQL keeps its log for that long. The bookmark has the new properties `proof` and `stop`. One of 0.3.0 has no proof until its next transaction.
