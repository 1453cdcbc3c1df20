# Steadying CI without loosening it

CI had refused three of nine submissions. One refusal was a real bug, so retries would have hidden it. A review listed the likeliest next failures, and we changed those tests under one rule: a checker may discount only time for which it has measured that it was itself paused.

## Checkers that see their own pauses

The audit's `lagging` and `requests` had failed after it [read nothing for 1.97 s](audit-0.9.0.md#a-run-on-a-starved-machine), just under the 2 s from which it excuses a silence.

| Option | Verdict |
| --- | --- |
| Excuse shorter silences | It would excuse a node that is silent too |
| Skip each case that a pause touches | A pause of 0.1 s would excuse any delay |
| Stop the clock of a deadline during a measured pause | Chosen. Tests pin each deadline on both sides |

The audit notes when its event loop is at least 100 ms overdue. The fault suite notes when none of its threads has recorded or ticked for that long. Its checker already subtracted the time that a message had waited for its client's thread, and a pause within that time counts only once.

Two known causes remain, since mending them would loosen a check.

- `converge` once failed because the costly group's pushes took 13 s on a starved node. Waiting until all consoles have caught up would pass that run, but would also have passed [a real bug](bugs/late-push-puts-off-heartbeat.md) that was 0.8 s late. So the wait is still 6.5 s, now of the audit's own running time.
- The fault suite can't see one of the JDK's socket threads fall behind while its other threads run.

## Conditions in place of sleeps

Most of these sleeps could only end too early, and the test then passed without having reached its state.

- `BusyVoterTest` waits until the voter has fallen silent.
- `ReplicaFilesTest` waits for the log's writer, for flushes that the real timer began, and for the warning of a failed checkpoint.
- `FollowLocksTest` polled from outside for a wait that was 10 to 150 ms old. Its sessions now watch within PostgreSQL, from before the follower begins to wait.
- `FollowLargeTest` waits until PostgreSQL has had a reply that was sent 11 s after the work began. Its sleep of 13 s stays: that test shows that nothing happens when a timeout of 10 s passes, and the follower gives no sign to wait for.

`Backlinks` hashed a step by its identity. The step's place in its plan would make all plans of one form evict each other's questions, so steps are numbered as they first ask. Its lists are still held weakly, so CI still compares no traces.
