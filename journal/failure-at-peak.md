# A failure at peak

At full size, 0.7.0 had all consoles fresh 3.7 s after the leader was killed and 4.8 s after it froze, and the killed node was ready after 15 s.
The targets are 1 s, 2.5 s and 8 s. No console should be stale for over a second in a rolling restart, and 40,000 should connect in 4 s.

Full size is freight at 20M edges, with 40,000 consoles and 30,000 commits/s. Three voters and a replica shared 24 cores, and the generator had 8.
Each figure is one run without TLS, on a machine that other work kept busy. The builds were never timed in turn, and no other workload was tried.

| Seconds | Target | Before these changes | After |
| --- | ---: | ---: | ---: |
| all fresh after the leader is killed | 1 | 1.38, with a profiler on | 1.38 |
| all fresh after it freezes | 2.5 | not measured | 3.09, with the first version of the head start |
| the killed node is ready | 8 | 14.2 | 7.8, before that needed the mark of a crash |
| the longest wait of a console, as the leader stops | 1 | not measured | 0.29 and 0.61 |
| the same as the next node stops, once the first is ready | 1 | not measured | 3.0 and 4.5 |
| all connect | 4 | 8.2 | 7.3 to 8.7 |

**Only the restart meets its target,** and a rolling restart only in its first step.

## Where the time goes

Cheaper views had already brought a kill to 1.4 s before anything here was changed. We sampled every thread's CPU time four times a second, and the survivors' gauges eight times.
This is the kill after the changes. The kill's own time is inferred from the gap in acknowledgements.

| Seconds after the kill | What happens |
| --- | --- |
| 0 to 0.1 | the kernel ends the process. The report's outage starts only at the first closed socket |
| 0.2 | the peers' links close |
| 0.35 | another voter leads |
| 0.2 to 1.0 | the consoles open their WebSockets |
| 0.2 to 1.2 | their `subscribe` arrives, up to 0.3 s after the greeting |
| 1.45 | all but the expensive ones have a snapshot |

So the survivors end about a quarter of a second after the last request. They spend about 10 core-seconds on first evaluations and 2 on sockets, and have 15 cores to spare,
which makes a floor of 0.8 s. The generator's six socket threads need about 3 core-seconds for the same connections. We did not find out which end delays the requests.

A frozen node's consoles leave after 2 s of silence, most of them between 1.5 and 2.1 s. The same work follows, so that target needs it done in half a second.
We left the 2 s alone, since [a shorter wait flapped](failover.md#paying-in-the-grace-period-a-scout).

Connecting all 40,000 took 8.2 s and about 125 core-seconds: 60 for first evaluations, 24 for sockets, 12 for the collector, 9 for the compiler and 8 for the heap's pages.
That is 5.2 s of all 24 cores, so no change of queues or limits can reach 4. Rankings are two fifths of the evaluations' time, and no method has over 5% by itself.

## What we changed

**A crowd is evaluated once.** A resume reads its old rows, so that it can be sent a delta, unless over 64 groups are starting. A node that kept up with the crowd fell below that number,
and reads, with the generator's checks, took a third of the slow lane in the second half of a failover. A crowd now counts as one for a second longer.

**A crowd's views start during the election.** A resume waits for the leader's latest revision, and its views used to wait too. A quick election leaves little to gain,
and a kill took 1.38 s both before and after these two changes. At first every resume in a crowd got the head start. It costs the coordinator two more commands, so it now needs a slow leader.

**A node that rejoins a serving cluster after a crash is ready after 3 s of warming up,** and rehearses on until its first group. At first every joining node was.
In a rolling restart it then got the next node's consoles after one round of 30, and some waited 3.0 s. So a node now leaves a mark unless it is stopped in good order, and without that it takes up to 15 s, as before.
The wait was then 4.5 s. But other work left the nodes only 10 cores in that run, against 17, so it neither shows that cold code was the cause nor rules it out.
A node with no groups also has no shared views, and a small heap whose pages are not prepared.

**No checkpoint comes early while a voter is away.** The log reaches back two checkpoints, and those came every 6 to 8 s. A voter that had been gone for 10 s therefore fetched all 658 MiB,
which took 6 s more. The others now let the log grow to its usual limit of 12 s of applying.

**A node builds its large indexes before it is ready.** Each node builds the indexes that its queries need, so a restarted one had none, and consoles that were handed to it had to wait.
It notes them in its data folder. Asking a peer would also serve a new replica, but needs a new message. We didn't time this on a workload with many large indexes.

**The generator reconnects past its own parsing.** One thread stands for 13,000 consoles, and a greeting waited behind their snapshots. Any gain from this is the instrument's.
All the runs here have it. The report also gives the longest wait of one console, since a paced handover looks like one outage of 5 s.

## The AOT cache

A lone voter started on this graph on six busy cores, with and without a cache from a training run. Its port opened after 1.2 s against 1.6 and 1.7, and it led after 4.2 and 4.7 s against 4.4 and 4.7.
A third pair, on busier cores, led after 7.9 and 8.2 s. The cache holds no compiled code, and the compiler's 20 core-seconds are what a warm-up is for. Half a second did not pay for a file of 55 MiB
that must be made again for each JDK and set of flags.

## What is left

- Loading the checkpoint takes 2 to 3 s on one thread, in cold code. It is the largest part of a restart.
- An index is dropped once no query has started from it for ten minutes. After so long without a new group, a failover has to build it again.
- A stopping node closes its consoles' connections before they have others, and at a fixed rate however the other nodes fare.
- A paced handover took up to 8.8 cores of the slow lane, probably because it is too gentle to count as a crowd.
