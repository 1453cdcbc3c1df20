# A month of failures

## The problem

The goal is that consoles are fresh for 99.999% of a month, through its ordinary failures, at full load. The bench could make one failure in a run, and gave its length, but not the console-seconds that it cost.

## The design

The bench reports stale console-seconds for each second. `bench/month` plans the events, and adds up each one's seconds. So the same scoring serves a cluster whose faults someone else makes.

| Choice | Why |
| --- | --- |
| A console is behind from 1 s after the commit was due | While there is no leader, no commit is acknowledged, and by acknowledgements nobody would be behind |
| In the surge, from 1 s after its acknowledgement | The first runs counted from the due time there too. That scored the generator's own queue: 3 million console-seconds, though pushes came about 1 s after their acknowledgements |
| A console that moves is stale from its old node's last push | A resume's `first` can lie 5 s before the failure |
| Each event is due a second into its time | An outage is dated back, and was first scored to the event before |

A snapshot's `first` may be earlier than its first change, so a redefinition can score high for consoles that seldom change.

## The first runs at full size

The control room had 20M edges, seed 82, churn, tokens and TLS, and consoles followed hints. Three voters and a replica shared 24 cores. Each event ran once on each build, in turn, and the host stole almost nothing.
`9f5728ba` has placement by spare CPU and the first flow control, and no pacing. No run had a violation or lost a console.

| Event | 0.10.0: stale console-seconds, worst console | `9f5728ba` | Budget |
| --- | --- | --- | --- |
| rolling upgrade | did not end in its 90 s | the same | 4,000, 2 s |
| leader killed | 23,821, 2.7 s | 25,678, 2.1 s | 40,000, 3 s |
| follower frozen | 10,897, 2.6 s | 44,195, 4.3 s | 120,000, 5 s |
| zone lost | 257,132, 12.5 s | 165,233, 10.1 s | 80,000, 5 s |
| all reconnect | 446,696, 16 s | 696,541, over 25 s | 200,000, 10 s |
| surge, counted from the due time | 3,021,358 | 3,057,628 | 200,000, 10 s |

- **The rig has no cores to spare for any event.** A node that restarted beside three busy ones needed 53 and 62 s to be ready. We did not profile that.
- **Nothing was refused in the surge.** The cluster took 31,450 commits a second, and the rest waited for up to 52 s, mostly in the generator. Flow control looked only at late groups.
- **Rebalancing moved 14,185 consoles while the cores were full,** which probably explains the dearer freeze that followed.
