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

## The longest unit tests

The tests of `core/view` run in nine JVMs, one class at a time, so a long class decides when they end. On a crowded machine `TenantsTest` took 1,229 s, and 895 of them in one method.

A profile put three quarters of that method in the range with which it fills a commit's budget. The range ends at a float, so that it is paid for and then refused. But whole floats had since come to be accepted, and each probe walked up to 500,000 elements twice. It also paid twice for each, which halved the measure's resolution. The end now has a fraction, and a test asserts the refusal. That method has a class of its own, and `LeewayTest` is split in two.

We expected the naive evaluator to be the waste elsewhere. It is 43% to 77% of the tests of paths, but only 18% to 30% of the samples that we took of `LeewayTest`, `AgreementTest` and `CalendarTest`, where the rest is the product. Listing each vertex's edges once and copying chains without streams took 30 seeds of `MeetingTest` from 13.7 and 14.4 s of CPU to 13.2 and 12.8. That is too little to make the evaluator less plain, so we dropped it.

## Long browser scripts, and the work of starting

CI refused a commit that had passed here, because two browser scripts ran out of time. Each plays over a dozen scenes under one deadline of 180 s. They had taken 91 to 185 s here with their clusters' starts, and we had not looked.
Each scene now has that deadline, and each wait within a scene keeps its 60 s.

The acceptance tests are slow because they start thousands of JVMs. An archive of the loaded classes took a lone node's start and first query from 8.1 and 8.2 s of CPU to 4.6 and 4.9, and a command from 2.6 and 2.9 to 2.0 and 2.1.
It fits only the JDK and the jars that made it, so `./test` makes it after the build, and no release carries it.

The jobs with a low priority were pinned to cores too, and the longest shared the acceptance tests' cores while others were idle. They now run on any core.
Together these took the whole run from 29 minutes to 22.

That run showed three races in tests. A second reader checked the first and the last.

- `PurgeTest` walked a running node's folder, in which a draft was renamed. It now walks again.
- `ReplayTest` writes to a graph beside its log, and did so in the middle of the leader's first entry. It now waits for that entry.
- A browser test wanted exactly one voter shown as unheard from the first moment. During an election a node hears from none, so the test now waits until one is left. The page could also list its own node as unheard, which was a bug.
  A second reader found this check slightly looser: a text that shows twice only briefly now passes, so no test would notice that bug coming back.

In the next run a new node ended with no output. When a test ends, it kills the descendants of each program that it started, and the JDK looks those up by the bare process id, even for a program that has ended.
A run uses the machine's 32,768 ids many times over, so one test could kill another's node. It now asks only about programs that still run. We found this by reading, and have no proof that it was the cause.
