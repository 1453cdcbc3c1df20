# Delay before shedding

## The problem

Retail just over capacity ended about 7,000 of its 8,000 groups on 0.10.0 and 0.11.0, and none on 0.9.3. We suspected quicker shedding, or a slower return.
The rules of 0.9.3 turned out to be nearly the same, and on a slower machine it too ended 2,168 groups. There were three causes.

| Cause | How we knew |
| --- | --- |
| Row views made retail twice as dear | The node made 10,000 to 25,000 advances a second, against 45,000 to 90,000 on 0.9.3. Over half of the engine's samples were in `RowState.runTail`, which added up a store's 300 sales again for each new one |
| Consoles that had connected just before the first commit counted as a crowd | 2,434 groups ended within 6 s of the first commit, while the code was cold. The node had been "well" with fewer groups only because nothing had been written |
| Ending groups saved little | Four consoles share each store's views. With half of the groups ended, three quarters of the views were left, and the lag was still over a second |

## Row views with many rows to add up

A row view now goes to the operators once one group of its tail has over 64 rows, or all together have over 128. The operators add and take back single rows.
We replayed the workloads on one thread, in batches of 30 commits, with the limits side by side on a crowded machine. Figures are the engine's µs for a commit.

| Most rows in a group | Retail | Control room | Help desk | Arena |
| --- | ---: | ---: | ---: | ---: |
| no limit | 522 | 130 | 184 | 109 |
| 64 | 278 | 134 | 151 | 108 |
| 24 | 221 | 159 | out of time | 109 |
| no row view with a tail, in another run | 229 | | | |

At 64 the control room and the arena kept exactly the same views, so their differences are noise. At 24 the control room lost `top_destinations`, which costs 25 µs as a row view and 43 on the operators.
What was left of retail's loss came from small groups in large views, since each change copies all the rows: `byCategory` took 108 µs against 93, and `bestSellers` 48 against 37. That is the reason for the second limit.
We considered charging the tail to the view's credit instead. Thousands of views would then be evaluated again in the first seconds of load, where a fixed limit lets the plan learn while consoles connect.

## When groups are ended

| Option | Verdict |
| --- | --- |
| End groups whenever most are a second late, as before | It leaves the others fresh only if groups have their own views. Here it cut off nearly all, and they came back to first evaluations |
| Never end a group that has been served | A node with four times its capacity would serve nobody |
| Stop once ending groups has not helped | Not built. A queue's lag grows until the last of the excess has gone, so no early sign tells the two cases apart |
| **End them only after a mean lag of over 3 s for 3 s** | Chosen. Below that, groups wait and newcomers are refused, so the node shrinks as consoles leave |

A crowd is still ended quickly, unless the rate of commits has doubled since the node was last well. Groups that came after the node was full are still on trial, and so are those that it has never served well.
The first version lacked that last rule, and 4 of 24 seeds of `CrowdsTest` showed it: a crowd that filled a nearly empty node stayed 1.8 s late for good, as it might after a restart.
We first ended the trial of the others once the node had recovered. A case of `RoomTest` with lulls then went to 1.3 s, because the recovery had fallen into a lull. So after a severe lag the node keeps the old, stricter rule until its limit is forgotten.

The price is that a node can stay 1 to 3 s late for as long as its overload lasts, with all of its groups marked stale.

## Measurements

One voter had three cores of a crowded machine, and the generator three more. Retail had 2M edges and 8,000 consoles, for 15 s of warm-up and 45 s. Each row is one run, and none had a violation.

| Commits offered a second | Build | Taken | Groups ended | p99 from the acknowledgement, ms | Pushes a second |
| ---: | --- | ---: | ---: | ---: | ---: |
| 8,500 | 0.9.3 | 8,500 | 0 | 396 | 40,914 |
| | 0.11.0 | 8,511 | 6,326 | 1,915 | 5,873 |
| | both changes | 8,503 | 0 | 364 | 43,085 |
| 12,000 | 0.9.3 | 9,913 | 2,168 | 814 | 19,620 |
| | 0.11.0 | 7,069 | 6,996 | 38,306 | 3,775 |
| | the new rule, and only the limit of 64 | 7,314 | 0 | 1,616 | 17,737 |
| 12,000, when the machine was quieter | 0.9.3 | 11,985 | 0 | 643 | 31,356 |
| | both changes | 12,340 | 0 | 877 | 34,280 |

In that last run the backlog of the cold start lasted about 20 s, against under 5 on 0.9.3, so acknowledgements had a p99 of 1,072 ms against 140. We did not trace that.

Other loads ran in turn with 0.11.0 on one voter, and none ended a group. Each figure is one run's p99 in ms. Most of the new runs also had this release's other changes.

| Load | 0.11.0 | New |
| --- | --- | --- |
| the control room at an eighth, with churn, on four cores | 42, 23 | 386, 21. In the first, acknowledgements took 311 |
| the help desk, likewise | 26 | 22 |
| videos in overload on three cores, ordinary groups | 268 | 83 |
| the same, dear groups | 1,302 | 163 |
| on two cores, ordinary groups | 184, 248 | 664, 826, 248, 233 |
| the same, dear groups | 2,638, 3,289 | 429, 530, 636, 330 |

Dear groups get three to five times as many pushes, probably because their totals have left the row views. On two cores, ordinary groups were clearly worse in two runs of four, and we don't know whether that is noise.

## Groups that return

The script of [that known issue](bugs/returning-groups-overload-the-node-again.md) now passes, with 200 resyncs in 30 s and none in the next 45, so it is gone. That proves little: it raises the load until groups end, and the node then falls to the 100 that it always keeps.
Its earlier failure, with 194 and then 6, was probably the slow end of the same fall, and no cycle. With 1,200 groups, a node settled at 231 within 45 s, and ended none in the next 100.
A node with a limit still lets groups back in while it is prompt, and ends them again if they make it 0.6 s late. `RoomTest` shows that, so the issue stays listed, with no script.
