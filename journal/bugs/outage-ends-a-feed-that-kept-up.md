# An outage ended every change feed, though none had fallen behind

## Who found it
The tester who checked a record under faults, a model.

## How it showed
Two of three voters were away for 65 s, with one commit in the leader's log. Once they were back, every feed got `compacted` on every node, and its consumer had to start again from an export.

## Cause
History was trimmed by the time of revisions, which is when they were logged. The waiting commit applied with its old time, and the next commit pushed it out at once.

## Fix
A revision now also stays until its time has passed since the node applied the next one, by that node's steady clock (`Arrivals`). The limit on bytes holds as before.
To discount long gaps between the times of revisions would need no clock. But an idle cluster has such gaps too, and would keep revisions that are long out of date.

## Test
`HistoryTest.aRevisionThatWaitedOutAnOutageGetsItsMinuteToo` was written together with the fix, whose method it needs. The tester's script failed before, and holds now.

## Cost
A node that replays its log or catches up keeps what it has applied for a minute, so its history reaches its limit on bytes more often. Each log entry reads the clock once.
