# An update wiped the user's properties on a foreign key's edge

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A client set `dock` on such an edge. An `UPDATE` of another column removed it.

## Cause

PostgreSQL doesn't send the old foreign key, so each update unlinked every edge of that type and linked one again.

## Fix

The follower reads the rows' present edges from the graph, and unlinks only those that now lead elsewhere. The user's own edges of that type to other labels stay too.

## Test

`FollowEdgesTest.anUpdateKeepsTheUsersOwnEdgesAndTheirProperties`.

## Cost

A batch with updates of such rows waits for the one before it, and makes a read. The follower's benchmark ran three times on each build, in turn, on an idle virtual machine of 32 cores. The new build had all of the follower's fixes.

| At 30,000 transactions a second | 0.3.0 | Now |
| --- | --- | --- |
| median latency, ms | 22, 31, 91 | 39, 64, 152 |
| p99, ms | 214, 251, 363 | 67, 210, 1,151 |
| a backlog, transactions a second | 36,000 | 53,000 |

So the median latency about doubled, within ranges that overlap. On the machine that measured 0.3.0 for its release, the median was 7 ms and a backlog went at 69,000.
