# Room, placement and churn

Nothing refused a group for want of CPU: the arena took more consoles than it could serve, and all were 10 s behind. The one rule refused new groups as soon as half were a second late,
which also struck in any brief stall, and did nothing for a node whose consoles had come before its load. A late node sent all its clients to the next at once. A refused client dialled
again, with a TLS handshake, about twice a second, and one run of the control room made 117,351 moves.

## Knowing that a node is full

| Option | Verdict |
| --- | --- |
| full above 65% busy | Not built. Batches grow under load, so busy is not late: a node at 70% of six cores had a p99 of 59 ms, and a refused console is far worse than that. |
| the delay of pushes | Not built. Groups that starve make no pushes, and slow consoles would count. |
| holding new groups at the door | Not built. A crowd is inside before the lag that it causes shows. |
| **the lag of the typical group, once it lasts and isn't falling** | Chosen. The lanes' sweep visits every group twice a second anyway. |

Busy cores only lower the threshold, allow shedding, and say how fast the limit may rise again. The thresholds in `Room` are judgements, tried on a queue model (`RoomTest`) and the simulation (`CrowdsTest`).

We got these wrong first:

- A node shed groups that waited for one slow member while its cores were idle. It must now be 40% busy. So a large node that is bound by one thread refuses, but ends nothing.
- The waiting crowd took each shed place within a tick, so 2,000 groups were still 1,980 after a minute. The limit now falls with each shed group.
- A limit that crept up by one made the node look empty to the others. It says that it is full from 95% of its limit.
- Shedding stopped once the typical group was just under a second late, which left many stale. It now goes on to 250 ms while the cores are saturated.

The simulation also showed views that came back from a burst keeping its rank for ever, so that in an overload most groups got no push in 30 s. That was mended with the routing.

One real node on two cores got 1,200 JavaScript consoles with costly views, over four times what it could serve. Being cold, it began to shed after 18 s. After 50 s it had 264, and 259 were live, with 78 of the
first 80 among them. All 1,200 were live within 6 s of the load dropping. **So a sudden overload leaves those already served stale for tens of seconds.** Where the lag was in the commits instead, with
4,000 of retail's consoles on two cores and pushes 1 s late at the median, it shed nobody.

Three rules keep moves from feeding an overload. A node that is short of cores tells a tenth of its clients a second that it lags. A scout doesn't follow to a full node. A client
that no node has room for asks again on the connection that it has.

## A sudden crowd

One cold node on two cores served 120 JavaScript consoles, each with its own sum over 20,000 vertices, under 5,000 changes a second. Then 1,080 more came, which is four to six times what it can serve.
Each row is one run, on a busy machine.

| | The first consoles were stale for, s | All were live after the load dropped, s |
| --- | --- | ---: |
| 0.8.0 | all 38 that the load lasted | 11.2 |
| 0.8.0 | all 20 that it lasted | 8.6 |
| ending newcomers quickly | 8 | 18.7 |
| the same, and counting only lasting work | 9 | 7.1 |
| that again, beside a run of the fault suite | 10 | 12.8 |

The node now remembers how many groups it had when it was last well. Ending those beyond that is no worse than having refused them, so it starts as soon as it would refuse, cold or not, and halves its groups each second.
It ends older groups gently, though up to three times as fast when they are very late. We did not measure that last rule by itself.

The third row showed a second fault. The limit rises as cores fall idle, but each batch of returning groups filled them with its first evaluations, so the limit rose in steps 5 s apart.
The rise now leaves out first evaluations, and half of the compiler's time. **The target of 5 s is still missed.** Refused clients ask every 2 s, and their 900 evaluations then share one thread.

Where the load rose under 1,200 settled consoles, the lag fell from 5 s to under 2 by itself, as code was compiled. So a cold node keeps its patience there.

## Placement
A client drew among eight hints and the node that it had reached, so that node kept a ninth of any crowd. Ranking in the client would need every node's URL in every greeting.
So the node ranks, and the summary names up to 1,024 nodes instead of 16. At 1,000 nodes that is about 50 KB twice a second for each, by estimate.

In `PlacerTest`, 60,000 consoles that know one of 30 nodes end within 10% of even by cores, though counts arrive only for every 2,000. Keys with a skew of 1/n left one node at 63% of its share when full nodes
were merely passed over, so a node that is short now also draws keys. They are then within 10% if counts arrive for every 200, and one node was 17% over with 2,000.
An empty node used to get nearly every hint until its next report. It now gets at most four times its share.

**What keys gain, and what they cost a hot commit, has not been measured.** The bench gives no key.

## Churn

Views already stayed for 30 s after their last console. A small modify passed between threads eleven times, and three of those trips were to the slow lane. It is now checked and sent on its
socket thread, which leaves seven. What that gains by itself was not measured. These single runs are one node's share of full size, on six cores of a busy machine, before that change:

| Workload | p99 of a changed panel | of a joining console | of other pushes | of acknowledgements | Connecting, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| freight, with names and TLS | 33 | 58 | 87 | 76 | 8.6 |
| control room, plain | 48 | 52 | 59 | 34 | 6.1 |

We had expected planning to matter. Resolving, planning and fingerprints were 1.4% of the node's samples under churn, and 2% while 10,000 consoles of the control room connected.
There, first evaluations took 44%, of which a fifth was indexing watches. The collector took 20%, sockets 12%, the compiler 7% and the coordinator 2%. So no cache of plans was built.

One run of the whole cluster, with freight, TLS and full churn, had no move, refusal or violation. Other work crowded the machine, and its p99 was 392 ms for a changed panel and 487 for other pushes.

Redefining every name of 10,000 freight consoles took 9 s until 99.9% had a new snapshot, on six crowded cores. **The target of 5 s is missed there.** The node then held every view twice, and
[unused views could shut out new ones](bugs/unused-views-shut-out-new-ones.md). A stop of one second in that run moved 8 consoles, since a silence may last 920 ms and clients leave at 2 s.

## Costly reads

With 64 costly reads of five kinds on a node with four cores' threads, a bystander's reads and new groups took 2 to 10 ms at the median. The worst were 25 to 78 ms, but for one kind with 266. Nothing was changed.
