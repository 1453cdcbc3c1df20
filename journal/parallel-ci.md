# Running the tests side by side

## The problem

`.ci/run` took 38 minutes on 32 cores. Its stages ran in turn, each Maven module waited for the linters and tests of those below it,
and the acceptance tests ran four classes at a time. `Shell.freePorts` never reused its 315 blocks, and the tests took nearly all of them.

## The design

`./test` builds once without the linters, which takes 15 to 26 s, or 50 s on three cores with nothing downloaded. Then `scripts/jobs.bash` runs
each module's tests, the linters and the rigs as jobs.

- **Each job is pinned to cores of its own.** A starting JVM takes all the cores that it sees, and the audit allows a deadline one second of slack.
  The same rule makes a 2-core machine run the jobs in turn. The jobs that start real nodes get at least four cores, below which a node chooses
  another collector. The price is idle cores: replication used 262 of its 816 core-seconds.
- **Maven still runs the tests,** so that the JVM options stay in the poms alone. Maven 3.8 finds a sibling module's classes only if that module's
  `compile` phase is in the same run. So `-Dbuilt` runs the phases with their plugins skipped, and `-Djob` skips the siblings' tests.
- **The linters compile into `target/lint`,** beside the classes that the tests use.
- **Only the build and the linters download,** one after the other. Two Mavens that fetch one file can spoil it.
- **Ports are kept apart by range,** which needs no root. An acceptance test gives its block back to the end of a queue. Each of replication's JVMs
  claims blocks of 100 by listening on their first port.

## Measurements

Each trial ran `.ci/run` in a fresh clone, with the programs and libraries already installed. Other work shared the 32 cores throughout,
so these times are upper bounds, and none is a fair comparison with the 38 minutes.

| trial | load average | minutes | acceptance, s | JUnit tests run | what failed |
| --- | ---: | ---: | ---: | ---: | --- |
| 1, classes in any order | 75 to 105 | 14:47 | 872 | 3,608 | the type check, and two tests whose npm packages the trial's closed network lacked |
| 2, slow classes first | 115 to 170 | 16:14 | 948 | 3,655 | a new test that read a voter's list before its next tick |
| 3, the same design | 40 to 80 | 10:03 | 584 | 3,718 | a test that polled a new future each time, which had begun to complete later |

All jobs of the second trial used 10,310 s of CPU time, or 5.4 minutes of 32 cores. That leaves out processes whose parents were killed.

The old and the new way find the same tests: JUnit's dry run gives the same 18 counts under `mvn verify` and under `./test`.

## Options that lost

These were weighed, and not built.

| option | why not |
| --- | --- |
| A network namespace for each job | It needs root, and the tutorial's test needs the npm registry |
| JUnit's console launcher on saved class paths | It would repeat the poms' JVM options and the second, shrunk runs |
| Acceptance methods at once, not classes | It would end the tail, but the methods of one class are alike: seven with heaps of 1 to 3 GiB, or several that pack one npm folder |
| No pinning, with `nice` for the jobs that only compute | It would fill the idle cores, but could starve a unit test that has a time limit |
| One `initdb` for all of the follower's tests | Not tried, since the target did not need it |

## Wrong guesses

- The type check of the pages looked independent of the build. It reads the built resources, and failed in the first trial.
- The order of the acceptance classes seemed not to matter. In the first trial, the three slowest started among the last eight,
  and the job took 872 s where an even spread would have taken about 650 s. `SlowClassesFirst` needs JUnit's `worker_thread_pool` to keep to its order.
- `surefire:test@shrunk` made Maven download five plugins to look up the short name.

## What is left

Acceptance is the longest job, and most of it is JVMs that start. `ImportRerunTest` alone takes most of that job's time, so split it before
giving the job more cores.

## Two failures of the audit beside other work

Both came while other builds and benchmarks ran on the audit's four cores, at a load average of over 100, and both concerned its costly group.

- One was [a queue of modifies with no notice](bugs/queued-modifies-look-live.md), which is fixed in the node.
- In the other, the group had not reached the last revision when the audit hung up, 6.5 s after the last commit. Its notices were true, and its last advances took 2.0 s, 6.6 s and over 2.6 s.
  On idle cores such an advance takes 0.41 to 0.86 s, and 0.38 to 1.0 s on 0.7.0. We infer that it was starved of CPU, and changed neither the node nor the audit for it.

Run side by side on four cores each, 0.7.0 and 0.8.0 then both passed. During the faults their costly groups lagged by up to 11 and 14 s, so four cores leave that group little slack.

## After 0.10.0

With that release's tests, a run took 54 minutes beside other builds, and `ImportRerunTest` alone ran for 40 of them. It failed once there, when a read got no answer for 10 s. The job record later removed that read.

- Acceptance tests now run side by side within their classes, but for those marked `@Serial`.
- The jobs that only compute get the same cores a second time, at the lowest priority. None of their tests has a time limit, which was the reason against it above.
- Only one earlier release is built, where seven took 146 s.

I first tried that beside seven other users of the machine, at a load average of 350. JVMs took 45 s to start, five acceptance tests failed, four of them with a timeout in their output, and the audit gave up on a node that was not ready in 60 s. I stopped that run's jobs with real nodes.
The aborted audit reported wrong answers, since it had never learned the outcomes of 385 commits. The first of them was 3 commits off at revision 210, and exactly three revisions of the load up to there had no recorded outcome.

With little else running, acceptance took 23 minutes and 13,300 s of CPU, and the whole run 28, since the view's tests ended last. The goal of 15 minutes is missed. Two things stand in the way:

- The view's job lies on the cores that acceptance keeps busy, while 14 others are mostly idle after 17 minutes. The low-priority jobs should be free to move.
- A node takes 5.5 s of CPU to start, and a command about 2 s. A class-data archive brought the node to 3.3 s and the commands only to 1.6 to 2.0 s from 1.6 to 2.6, in one trial. It needs a training run in each build, so it is not built.
