# A month in three zones

**The target does not hold on six shared machines of 8 cores.** At 30,000 commits a second the month cost 41 times its budget, because the leader has no room to catch up. At 20,000 it cost 2.6 times. Every answer that was checked was right.

## The question

Does the whole target hold on separate machines, through [a month of failures](month-of-failures.md)? The load is the control room at 200M edges, with 40,000 consoles, 30,000 commits a second, churn, tokens, TLS and policies.
And what are the fewest machines of 8 cores, in three zones, that leave room for losing one zone?

One machine can't answer it. It has the memory for four such nodes at most, and its 24 cores have none to spare for any event. A node that is killed there also gives its cores to the others, which a lost machine does not.
The rolling upgrade, the redefinition and the surge have no figure at full size at all.

## How it was run

Each zone had a voter and a replica, on virtual machines with 8 AMD EPYC cores, 31 GiB of memory and 24 GB of free disk, all with default settings. One machine sent the commits, and four held the consoles and were never the limit in cores.
Each second, 4,000 panels changed and 400 consoles were replaced, and consoles followed hints. The zones had no delay between them, and consoles named no zone. Writing the graph took 6 minutes, and importing it 137 s.

**These are poor machines for a latency.** Their hosts took up to 4.7 of a node's 8 cores for minutes at a time, and traffic went through tunnels on those cores. From the run of the surge and the lost zone on, the voters were on the machine of each zone that had lost least so far.
The disks were smaller than the manual asks for. Each figure is of one run, so differences of a factor of two mean little.

A zone was lost by cutting the leader's off for 15 s, and its two nodes were then killed and started again. An upgrade restarted each node on the same build, replicas first. Each build had its own generator.
In a run with a surge, the bench gives up every commit that is refused as `overloaded`, in any event. Refused and reordered commits also make the graph drift from what the workload assumes, which brought up to five times the pushes late in a run, and ["Event exists"](event-exists.md) errors.

No run had a violation or lost a console.

## The month

Each of these three runs had 200M edges and all seven events. Cells give the stale console-seconds, and the worst console's seconds. `8bfc5f63` is a build from shortly before 0.11.1.

| Event | Budget | 0.11.0 at 20,000 commits/s | `8bfc5f63` at 20,000 | `8bfc5f63` at 30,000 | The last, from acknowledgements |
| --- | --- | --- | --- | --- | --- |
| redefinition | 2,000, 2 | 56,780, 3.6 | 18,971, 4.2 | 50,113, 4.5 | 11,582, 1.5 |
| follower frozen | 120,000, 5 | 20,561, 5.2 | 26,943, 3.7 | 56,580, 10.3 | 29,217, 5.4 |
| all reconnect | 200,000, 10 | 163,480, 9.1 | 189,742, 17.2 | 337,126, 30.3 | 113,584, 5.8 |
| zone lost | 80,000, 5 | 79,701, 7.6 | 192,011, 17.5 | 4,596,952, 99.8 | 66,337, 9.9 |
| leader killed | 40,000, 3 | 1,132,982, 46.6 | 31,268, 10.3 | 4,340,544, 70.6 | 117,284, 15.4 |
| rolling upgrade | 4,000, 2 | 42,759, 4.4 | **did not end:** 60,931, 6.9 | **did not end:** 5,816,567, 97.7 | 628,312, 60.6 |
| surge, always from acknowledgements | 200,000, 10 | 267, 2.4 | 416, 0.9 | 66,840, 14.6 | the same |
| **the month** | 1,016,000 | 8,399,523 | 2,639,439 | 42,072,728 | |
| commits taken a second | | 19,664 | 19,608 | 26,065 | |
| p99 of a typical second before the first event, ms | | 293 | 124 | 397 | |
| pushes compared with reads | | 36,904 | 35,248 | 40,459 | |

The events came in that order, and each had 30 to 480 s. All the staleness in that time counts, whatever caused it. The redefinition of 0.11.0 put a further 25,000 into the seconds before it. [Most of its fall](redefining-under-load.md) is a truer score, and not fresher consoles.

**Only 0.11.0 finished its upgrade,** in six minutes, with each node ready 34 to 74 s after its start. In both later runs the first replica was never ready again, so the other five were not restarted, and later events had five nodes.
That machine lost 2.2 and 2.9 cores on average, against 0.7 in the run of 0.11.0, and had fallen behind before it was stopped. Other nodes of the new build returned in 28 to 104 s. So we blame the machine, but did not prove it.

## The runs before those

All were of 0.11.0 at 30,000 commits a second.

| Run | What happened |
| --- | --- |
| 20M edges: redefinition, killed leader, reconnect | The writers' machine was importing the large graph meanwhile. The redefinition cost 43,000. The new leader took at most 27,000 commits a second, and was 55 s behind at the end |
| 200M: redefinition, freeze, reconnect | The host took 2 to 4 of the leader's cores, so commits were 27 s behind before any event. Counted from acknowledgements, the events cost 54,000, 50,000 and 126,000. The redefinition [stalled all commits](redefining-under-load.md) |
| 200M: killed leader, upgrade | Commits were 47 s behind before the kill, and caught up after 400 s. The killed voter was ready after 318 s. By a fault of our script only the replicas were restarted, in 131, 50 and 47 s |
| 200M: surge, lost zone | The surge cost 2,146, and its worst console 3.1 s, but the cluster took only 28,600 commits a second in it. After the zone was lost, the new leader took 27,200 and never caught up: 3.5 million, or 32,000 from acknowledgements |

## What it shows

- **The leader has no room at 30,000 commits a second.** With no stolen time it took 42,000 to 48,000, with two cores stolen about 23,000, and with four 11,000. Any stall then lasts for minutes, and every console counts as stale, though pushes follow their acknowledgements within milliseconds.
  More machines can't help, so we tried no larger layout. Nor did we try a smaller one: two survivors could not hold 40,000 connections under these machines' limit of 20,000 files.
- **A leader that is short of cores keeps leading,** and keeps 1,300 to 11,000 consoles, while another voter has four cores idle. It yields only for a slow link or disk. That is what we would build next.
- **A voter that is catching up doesn't help a quorum.** In the run of 0.11.0 at 20,000, the leader was killed while the lost zone's voter was still 40 s behind. Its successor was elected in 0.6 s, and committed nothing for 19 s.
  We think that the voter takes the log only as fast as it applies it. Our schedule caused that overlap, and later runs left more time, so that row doesn't compare the builds.
- **A slow machine may never return.** A replica that lost three or four cores to its host applied 16,000 commits a second. Once restarted, it needed five minutes to load and replay, and then had to copy the graph.
  At 20,000 it was still 30 s behind after nine minutes. It wrote increments back to back meanwhile, for a third of a core or more.
- **Memory was enough.** The graph took 12 GiB with its history, the heap at most 4.8 of its 8 GiB, and a node 19 GiB in all.
- **The disks were barely enough.** A whole checkpoint of 7.2 GiB left 5 GB free. As each ended, its voter reported no room for a second, because it counts the next checkpoint before the old files are gone.
- **The new accept queue logged a warning for each client that reset while it waited,** 46,814 in one run. That is mended, and was not run here again.

## Wider windows gained little

Since the leader had cores idle, we guessed that its limits on commits under way held it back. A trial build took five settings in turn, for 2 s each and 12 or 13 times, while 50,000 commits a second were offered with no flow control.

| Ahead of the log | Waiting to be settled | For one worker | Commits/s | The settling thread was busy | Second runs/s |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 2,048 | 320 | 16, as built | 32,500 | 46% | 414 |
| 8,192 | 320 | 16 | 33,500 | 77% | 558 |
| 2,048 | 1,280 | 16 | 30,800 | 55% | 406 |
| 8,192 | 1,280 | 16 | 33,500 | 94% | 666 |
| 8,192 | 1,280 | 64 | 36,000 | 94% | 710 |

Single turns ranged from 13,000 to 50,000, so we kept none. The one thread that settles is the next limit, and the one that applies is close behind it. Two fifths of settling was looking keys up in the `WriteLog`.

## Power loss

Three voters with 4 cores each ran `8bfc5f63` at 20M edges, with 5,000 consoles and 5,000 commits a second. The power was cut once on the leader, and twice on all three at once, which drops whatever was not flushed.
No acknowledged commit was lost. After the cuts of all three, the voters were ready 15 to 20 s after they were started, and the longest gap in answers was 20 s.
