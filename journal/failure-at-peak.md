# A failure at peak

At full size, 0.7.0 had all consoles fresh 3.7 s after the leader was killed and 4.8 s after it froze, and the killed node was ready after 15 s.
The targets are 1 s, 2.5 s and 8 s. No console should be stale for over a second in a rolling restart, and 40,000 should connect in 4 s.

Full size is freight at 20M edges, with 40,000 consoles and 30,000 commits/s. Three voters and a replica shared 24 cores, and the generator had 8.
Unless a table says otherwise, each figure is one run without TLS, on a machine that other work kept busy at a lower priority.

## Where the time goes

Cheaper views had already brought a kill to 1.4 s before anything here was changed. We sampled every thread's CPU time four times a second, and the survivors' gauges eight times.
This is a kill with all the changes below. The kill's own time is inferred from the gap in acknowledgements.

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

Connecting all 40,000 took 7.3 to 8.2 s and about 125 core-seconds: 60 for first evaluations, 24 for sockets, 12 for the collector, 9 for the compiler and 8 for the heap's pages.
That is 5.2 s of all 24 cores, so no change of queues or limits can reach 4. No method has over 5% of the evaluations' time by itself.

## What we changed

**A crowd is evaluated once.** A resume reads its old rows, so that it can be sent a delta, unless over 64 groups are starting. A node that kept up with the crowd fell below that number,
and reads, with the generator's checks, took a third of the slow lane in the second half of a failover. A crowd now counts as one for a second longer.

**A crowd's views start during the election.** A resume waits for the leader's latest revision, and its views used to wait too. A quick election leaves little to gain,
and a kill took 1.38 s both before and after these two changes. At first every resume in a crowd got the head start. It costs the coordinator two more commands, so it now needs a slow leader.

**A node that joins a serving cluster is ready after 3 s of warming up,** and rehearses on until its first group. Its consoles come a few at a time, and real commits warm it too.
A cluster that starts from nothing still takes up to 15 s, because its whole crowd is waiting.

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
- A stopping node closes its consoles' connections before they have others.
