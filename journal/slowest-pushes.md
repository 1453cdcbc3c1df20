# Where the slowest pushes wait

The help desk had a median of 9 ms and a p99 of 411, and nobody knew why its hot commit took over a second. We stamped sweeps, turns, advances and cuts on real nodes,
and laid a CPU profile over those stamps. Unless a line says otherwise, the node was one voter on six cores, with 20M edges, 10,000 consoles and 30,000 commits/s.
The rest of the machine had a load of 30 to 70, and **two runs of one build differed by more than most changes did**. So we switched most options on and off at random within a run,
several times a second, beside switches that did nothing. Those still showed differences of up to a third.

## What we found

- **The help desk's hot commit is about a second of CPU on a node that has two cores to spare.** It wakes 11,000 views. It took 230 to 300 ms alone, and 400 to 900 when it met a major collection or the generator's checks.
- A fifth of those views are shared parts or depend on one. They made a burst of their own, which was too small for the low-priority threads. It filled the crew, and later commits ranked behind it.
- The coordinator then got a third of a core or less, and its turns lasted 30 to 60 ms. Once it was 2,000 revisions late, the sweeper gave up, and the coordinator routed them all again in turns of up to 98 ms.
- **Social's tail is one commit**, which deletes a post with over 100,000 likes. Applying it took about 140 ms of CPU, and routing it about 75 more, most of which was listing its changes. No later revision can pass either.
- **Freight's hot commit is bound by cores.** It takes 135 to 190 ms of CPU in views, about 100 in sockets and 25 in the coordinator.
- **Retail's tail is one part that all its groups share.** Once it is too dear for the coordinator, it goes to each open cut's revision in turn, and waited in the workers' queue each time.
  With one worker, that made a wait of 0.3 s into a lag of 4 s. All its dependents then advance too, nearly always in vain, which is still so.
- On an overloaded node, views waited up to 12 s for scans of history. Each scan went back as far as its oldest view needed, and some took 0.6 s for one view.

## What we changed

| Change | What it gained by itself |
| --- | --- |
| All that one commit wakes has one urgency. A part that is only put off no longer wakes its dependents. The sweeper goes on while the coordinator is late | measured with the next two rows, in one run each of seven hot commits. Other pushes meanwhile had a median of 17 ms and a p99 of 218 inside the node before, and 11 and 161 after. Their p90 rose from 77 to 101. The hot commits took 270 to 628 ms before, and 239 to 742 after. No batch was merged, against two |
| A batch's changes lie in flat arrays | routing social's large commit took 30 ms of the coordinator's CPU, against 45 |
| Views are lent before the coordinator advances parts | outside hot commits, p90 7.6 to 6.7 and p99 20 to 15, for 3% more of the engine's CPU |
| Views that come back are read ahead together | not measured apart |
| A burst's slice is a quarter as long | during hot commits, median 9.6 to 6.6 and p99 54 to 25. That switch also cut a burst's share of a busy node, which starved one in a test, so only the least slice is shorter now |
| A burst's views go in the order of their groups | not shown beyond the noise. Before, nearly all pushes left in the last quarter of a hot commit |
| Fewer threads for a hot commit's views | with three for eight on four nodes and 24 cores, other pushes' medians meanwhile fell from 21, 17, 12 and 19 ms to 10, 7, 11 and 10. With two for six on one node, freight's hot commit took a median of 94 ms, against 102. A node now has three, or a sixth of its cores. One with many idle cores will take longer over dear views |
| A view that many share passes others in the workers' queue | switched each second on retail with one worker, p90 fell from 3.2 s to 1.2. The machine had a load of 130, and switches that did nothing differed as much |
| Views start over where that is cheaper than the part of a scan that only they need | **not shown on a real node.** We could not overload two builds alike. A test shows the choice |

One run of the help desk on `6752503c` had a p99 of 21 ms, a hot commit of 601, and 37 for untouched groups. That build also has other gains.
Four runs before these changes, most under a profiler, had 34 to 351, 281 to 938, and 64 to 573. **No target is met, and the hot commit is no shorter.**

## What failed, and wrong guesses

- **A low priority does not free a core.** It seems that the kernel sees no idle core while such threads run, and wakes an urgent thread beside another. With `SCHED_IDLE` for all background threads, the median during a hot commit was 2.8 ms, against 8.5.
  We did not keep it. Such a thread gets next to nothing on a busy machine, can't be raised again, and may hold a lock of the watch index.
- Nice 10 for the major collector, the slow lane, the compiler and checkpoints gained nothing, with or without long time slices.
- A hot commit's thread that sleeps for 10 ms whenever it has been preempted halved the others' median, but made the hot commit last up to twice as long.
- Sending the cuts that are ready before taking the next batch gained nothing (`55d3558e`). Nor did strict order among small batches, or a larger budget for parts.
- More helpers for a sweep took 0.6 ms off the help desk's median and nothing off freight's, for 4 to 8% more of the engine's CPU. Fewer cost the help desk 1.2 ms.
- On four retail nodes, two workers each gave a p99 of 341 ms, and a batch every 20 ms gave 294, against 524. One worker gave 4,735. These single runs on a busy machine settle nothing, but a limit that follows the spare cores is worth trying.
- We suspected code that a hot commit sends back to the interpreter. It was about 1% of the samples.
- We expected much to gain in the coordinator and in routing. On freight they are 7% and 5% of a node, and no method of ours has a tenth of either.

`Floods`, `ThinnedIndex` and `Growth` stay. Slices bound what the coordinator does with the views that were found, and those classes bound the search for them.
