# A heap that follows the machine

## The problem

With churn at full size, the collector took 2.3 cores on the control room's four nodes and over 3 on the help desk's and the arena's. The budget is 0.9. Half of it was the old generation.
A view that a console has left dies old, and with [three seconds of room for garbage](collector.md#room-for-garbage-by-the-rate-of-allocation) the major collections hardly stopped.
The collector's barriers were another 6 to 9% of the socket threads' time. An earlier trial with a fixed heap of 7 GB had saved between 0.3 and 0.9 cores.

At 200M edges, nodes refused consoles because their memory for queries was full. That is a third of the heap's limit, which was 8 GiB on any machine. This one had 40 GiB free.

## The limit

| Option | Why, or why not |
| --- | --- |
| A fifth of the machine, or 40% with no cap | ZGC passes its soft limit whenever it is behind. Four overloaded nodes on one machine would then be killed, and the graph's limit, which leaves room for the whole heap, would fall by much |
| A limit on views that follows the free memory | the hard limit would still have to be large, with the same danger |
| **An eighth of the machine, where that is over 8 GiB** | nothing changes up to 64 GiB. Four nodes' heaps take half of a machine at most. At 125 GiB, views get 5.2 GiB for 2.7, and the graph's limit falls from 92 GiB to 85 |

## The size

A node still takes what it needs by the old rule. Beyond that it grows only while a third of the memory is unused, both on the machine and in its container, and it asks again at each step of 64 MiB.
So several nodes on one machine stop together. The further room is for ten seconds of garbage, or six times the graph if that is more.

The graph is in the rule because pages are dear: a GiB takes one to two core-seconds on a virtual machine. A heap that grows with the load does that work just when the cores are short.
A node with a large graph now does it while it warms up. **That moves a cost out of a benchmark's measured time, and doesn't remove it.** The soft limit follows the pages that are ready, so nobody waits for them.

One voter had 5,000 consoles of the control room on four cores, with 2,500 commits and 800 changes of a panel each second. These are single runs, from before the graph had a part in the soft limit.

| Rule | Seconds between collections | Young and old collector, cores | GiB |
| --- | ---: | --- | ---: |
| as it was | 4.4 | 0.10, 0.03 | 2.3 |
| **with idle memory** | 7.4 | 0.09, 0.00 | 3.0 |
| that, and `ZAllocationSpikeTolerance=1` | 8.7 | 0.09, 0.05 | 3.0 |

Each window held one major collection or none, so the old generation's figures mean little. At this size the old rule's least heap already leaves twice the room that it does at full size.
We left the tolerance alone, since on a small machine the soft limit is the hard one, and a late collection stalls the node.

## Wrong guesses

- We expected half as many young collections to cost half as much. They copy and scan what has changed since the last, so only their fixed part is saved. The rest goes only with less garbage that lives.
- We first let the soft limit follow all prepared pages. But those follow the heap, which passes the soft limit in a burst, so the heap would have crept up on a machine with nothing to spare.
