# Where the time goes at full size

## The question

On one machine, four nodes share 24 cores, and the control room at 200M edges collapses under churn. That run can't tell the work that each node lacks cores for
from the nodes' contention for one scheduler, one disk and one memory bus. Does the target hold when each node has a machine of its own, and if not, what is each busy with or waiting for?

## How it was run

Release 0.10.0 ran before its changes to permissions, with default settings. Three voters and a replica each had a virtual machine with 8 AMD EPYC cores and 31 GiB.
A fifth machine sent the commits, and three more held the consoles. The workload was the control room: 113M vertices, 200M edges and 40,000 consoles, with names, tokens and TLS.
With churn, 4,000 panels changed and 400 consoles were replaced each second. `bench/time-spent.mjs` sampled each machine every 10 s.

The machines were shared. Their hosts took 0.3 to 3.2 of each node's 8 cores, and their traffic went through tunnels that use the nodes' own cores. So the latencies are worse than dedicated machines would give. Each row is one run.

## The table

| Phase | Took | Limit, and how we counted it | Half, 90%, last | Where the time went | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Load 22 GB of JSON | 388 s | 45 s, if the 360 s of its one applying thread were spread over 8 cores | the nodes apply the same log, and we did not time each | On each node one thread applied at 0.90 to 0.95 cores, and 3.8 to 6.5 cores were idle. Disks were busy 7 to 29% of the time | waiting for that one thread |
| Restart all after `kill -9` | 70 s | 19 s: a voter's 33 s of loading spread over 8 cores, and the warm-up's 15 s. Reading 8 GB at an assumed 2 GB/s takes 4 s | 56, 70 and 70 s, of four nodes | One thread loaded the checkpoint for 28 to 51 s, with 6 cores idle and the disk under 20% busy. Then the warm-up took its full 15 s | the replica's one thread had 11 GB of files to load, against 8 |
| Connect 40,000 | 6.9 to 8.0 s, in four runs | about 4 s: the leader was busy on 4.7 of its 8 cores in the one sample that covers it | a first snapshot took 87 to 95 ms typically, and 263 to 366 ms for the slowest 1% | handshakes and first evaluations, with 3 cores idle on the leader | not measured. The generator lets only 256 consoles of each process wait at once |
| 30,000 commits/s, no churn, 14 s | all taken | 7 ms for a push, a quorum's flush | 37 ms typical, 222 ms for the slowest 1% | not sampled | an acknowledgement alone took 34 and 160 ms |
| 20,000 commits/s, churn | all taken | the same | 47 ms, and 547 ms | The leader computed on 5.3 cores, and its threads waited 5.9 cores' worth for one | the commit's own way: 52 and 553 ms to its acknowledgement |
| **30,000 commits/s, churn** | **26,800 and 19,800 taken** | the same | **3.2 s and 8.4 s; 14 s and 22 s** | see below | commits queued before the leader |
| A hot commit, 23,700 consoles | 487 ms typical, 574 at worst, at 20,000 commits/s | 45 ms, a bare broadcast | | | |

The 17,400 pushes that were compared with reads showed no violation, and no console was lost.

## The main job, machine by machine

These are cores, averaged over 40 s of the first of the two runs at 30,000 commits/s with churn. The second was much the same, but the host took 1.0 cores from the leader.

| | Leader | Follower | Follower | Replica |
| --- | ---: | ---: | ---: | ---: |
| computing, in user code | 4.6 | 2.9 | 2.2 | 2.3 |
| in the kernel, which includes sending | 1.4 | 1.2 | 1.2 | 1.1 |
| waiting for the disk | 0.04 | 0.06 | 0.08 | under 0.03 |
| taken by the host | 0.3 | 0.4 | 3.0 | 3.0 |
| idle | 1.6 | 3.5 | 1.5 | 1.5 |
| the node's deciders | 1.8 | | | |
| its sockets | 0.8 | 0.9 | 0.8 | 0.9 |
| its engine | 0.6 | 0.7 | 0.6 | 0.7 |
| its apply thread | 0.6 | 0.6 | 0.5 | 0.5 |
| its slow lane, which opens panels | 0.5 | 0.5 | 0.5 | 0.5 |
| its collector | 0.3 | 0.3 | 0.2 | 0.3 |
| **its threads that were ready, but had no core** | **8.4** | 1.4 | 4.6 | 4.4 |
| sent, in MB/s | 27 | 8 | 8 | 8 |
| a commit's mean time inside the node, in ms | 298 | 302 | 312 | 314 |
| a push's mean time inside the node, in ms | 36 | 18 | 45 | 41 |

## What it shows

- **The target does not hold on separate machines either, and the leader is the limit.** Pushes followed their commits within about 40 ms even in the collapse. The seconds are spent by commits that wait to get in.
- **The leader is short of cores in bursts, and not on average.** It had 1.6 cores idle while its threads waited 8.4 cores' worth, the deciders 2.4 of those. Its line settles in order, so a decider that waits for a core holds up all the others.
  When the host took 0.7 cores more from it, the rate fell by a quarter.
- **The leader does a follower's whole work too.** It served a quarter of the consoles, which took about 2 cores. One follower had 3.5 cores idle meanwhile. So placing consoles by spare CPU matters here, where it could not on one machine.
- **Disk and network are no limit** at this rate.
- **Loading and restarting each run on one thread,** at about 9 and 4 times their limits.
- Each voter wrote an incremental checkpoint of about 250 MiB every 15 to 30 s, and took 4 to 8 s for it.

## What failed

My first layout had the commits and all 40,000 consoles on one machine. Its host took 3 to 5 of its 8 cores, connecting took 61 s, and the run gave no report. I had assumed that 8 cores there were the 8 of the rig.
That run was ended with commits unanswered, so the graph afterwards differed from what the workload's file assumes. Between 12 and 177 commits of each later run failed with "Event exists", and we did not find out how many of those came from [overtaking](event-exists.md).
