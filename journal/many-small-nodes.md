# Many small nodes

Processes on one machine leave two questions open. Does a one-core machine, which also pays for its network and its host, hold 1,000 consoles at 20M edges and 30,000 commits/s?
And what is the p99 when the voters don't share a disk? The must is a `fresh_ms` p99 of 100 with no unexplained move, and the aim is 50.
Ten replicas can answer both. A hundred add the tree's second level, and only if those hold is its third level worth 1,000 machines.

**Ten replicas held 1,000 consoles each. A hundred held 500 each, but not 1,000, so the 1,000 nodes did not run.** No run had a violation or lost a console.

## The runs

Every node had its own virtual machine and disk. Three voters had 4 cores each, and replicas had 1 core and 4 GiB. The bench had a 6-core coordinator, and a 4-core machine of consoles for every ten replicas.
Traffic went through tunnels on the nodes' own cores, with a round trip of 2 ms or more. The machines differed by up to a factor of two.

The load was `abreast workload freight --edges 20000000 --consoles 100000 --rate 30000`, with every tenth or second console in the smaller runs. Consoles took the replicas in turn, with an admin token and no TLS.
So these runs don't try placement. Each is one run of 60 s, after 30 s of warm-up. Moves, and the longest that one console was stale, include the warm-up. Cold replicas had just copied the graph.

| Build | Replicas | Consoles each | `fresh_ms` p50, p99, p999 | `ack_ms` p50, p99 | Worst `hot_ms` | Pushes/s | Stale share | Moves for lag | Longest stale, s | Connecting, s | Checked |
| --- | --- | ---: | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 87aeedd6 | 10, cold | 1,000 | 20, **53**, 84 | 8.8, 30 | 69 | 13,389 | 0.0003% | 0 | | 13.2 | 1,224 |
| | 100, cold but for those ten | 1,000 | 31, 338, 690 | 6.6, 16 | 120,914 | 121,214 | 16.1% | 39,145 | 91 | 28.7 | 6,207 |
| | 100, warm | 1,000 | 26, 483, 1,115 | 7.8, 26 | 67,502 | 143,569 | 1.5% | 11,095 | 67 | 14.9 | 10,282 |
| | 100, warm | 500 | 21, **74**, 215 | 6.5, 18 | 367 | 73,009 | 0.09% | 0 | | 5.3 | 14,051 |
| | 100, ten destroyed | 500 | 24, 165, 956 | 8.2, 28 | 10,134 | 72,679 | 0.8% | 1,070 | 7.8 | 3.6 | 12,830 |
| e50a23b5, with the fix below | 100, cold | 1,000 | 28, 325, 1,030 | 8.4, 27 | 90,374 | 136,810 | 6.1% | 39,343 | 65 | 26.4 | 6,406 |
| | 100, warm | 1,000 | 28, 270, 855 | 8.1, 45 | 6,173 | 145,404 | 0.9% | 6,090 | 13 | 11.7 | 11,358 |
| | 100, ten destroyed | 1,000 | 25, 429, 2,061 | 6.5, 14 | 22,888 | 142,321 | 2.2% | 4,960 | 20 | 8.6 | 12,480 |

The two builds ran on different machines. The cold runs of 100 also had 28 and 11 moves for `behind`, and the second had 99 for `overloaded`.
With no load, ten empty replicas were ready in 31 to 42 s, and ninety more in 31 to 60. The tree was two deep. The median replica's resident memory peaked at 2.0 GiB.

The ten machines were destroyed one after another, over 14 s. They fell silent, which made 5,190 moves at 500 each and 10,477 at 1,000. All were fresh 31 and 28 s after the first loss,
or about 17 and 14 s after the last. **That misses the 5 s.** All 90 survivors were ready at the end.

## Why a hundred don't hold

These are mean percentages of a core, in the first warm run, for the ninety replicas that came later. The fastest had half of their core idle, and about a tenth had none.

| Applying | Routing, views | Sockets | Checkpoints | Log, feed | Tunnel | Stolen by the host | Idle |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 12 | 12 | 4 | 3 | 3 | 21 | 5 | 31 |

- Among a hundred machines, the slowest one or two set the p99. One needed 36% of its core to apply and route with under 100 consoles.
- A full core loses a further sixth to its host. Feeding ten others takes about 7 points more. The tunnel took 13 points in the run of ten, where one machine held all consoles.
- Most of the cost doesn't fall when consoles leave. So a replica that was 1.5 s late stayed so until it had told nearly all of its clients, and was then up to half idle.
- A replica that is only a few hundred milliseconds late sends nobody away. Placement goes by cores, and doesn't know that one core is slower than another.
- A cold replica compiled for 18% of its core as the load began, and nearly every core was full. Its rehearsal gets through only one or two of its 30 rounds in 15 s.

We changed none of those. The likeliest gain is to move a few consoles from a node whose core is full, well before it is 1.5 s late.

One cause was a fault: [consoles that moved to a busy node waited a minute](bugs/moved-consoles-wait-for-old-history.md). We wrote down that a second cluster should ask whether its fix holds on real one-core machines.
It does on warm ones. On cold ones, consoles still wait about a minute, and we did not profile that.
