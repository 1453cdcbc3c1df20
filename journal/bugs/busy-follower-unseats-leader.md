# A working leader resigned to a follower that was behind

## Who found it
A tester of the fixes to replication, a model.

## How it showed
One follower stored every entry, but was many seconds behind in applying them. The leader was killed. The new leader committed for 5 s,
handed over to the slow voter, and nothing committed until that had caught up. This came in with the rule that a leader which nobody can
dial resigns. Release 0.3.0 had no pause.

## Cause
- A follower learnt of a new leader on its apply thread, behind its backlog. So it did not dial the leader, which took that for a firewall.
- A leader that resigned abstained for 4 s, even if the handover had worked.
- A follower tried only once to take over from a leader that was still applying its log, and that try fell within those 4 s.

## Fix
A voter asks JRaft who leads on each tick, and whenever the apply thread hears of a change. A deposed leader with a backlog steps down in the
same way. A leader that resigns falls silent only if it follows nobody yet. A follower goes on trying to take over until the term ends.

## Test
`BusyVoterTest`. Skipping the abstention has no test of its own, since the repeated try covers it.

## Cost
One more read of JRaft's state on each tick. Speed was not measured.
