# Bursts, and why the engine has no shards

[crew.md](crew.md) has since taken routing off the coordinator.

In 0.7.0 the coordinator was 60 to 91% busy on unseen workloads, and took each burst whole. One turn lasted up to 156 ms, and groups that a hot commit
left alone had a p99 of 157 ms meanwhile. The plan was to give each socket thread's consoles a coordinator of their own, with events made once and
large shared views read from a common shard. We profiled first, and built something smaller.

All figures here are from a 32-core machine that other work kept at a load of 20 to 130. Trust the CPU times, and not the latencies.

## What the coordinator does

One voter had 8,000 freight consoles, 4M edges and 7,500 commits/s. That changes about as many groups a second as one of four nodes sees at full size, but routes a quarter of the commits.
In 0.7.0 the thread used 0.25 cores. Routing was 27% of that, advances 21%, and lending and cutting about half, or 7 µs for each group.

The next table is in µs for each commit, from a sampled `scripts/cliffs --batch 45` at 1M edges and 2,000 consoles, after the changes below. It includes the compiler's warm-up.
A node of four routes every commit, but has a quarter of these groups.

| Workload | Routing | Lending and cutting | Groups changed |
| --- | ---: | ---: | ---: |
| helpdesk | 16 | 13 | 1.5 |
| control room | 17 | 14 | 1.5 |
| arena | 25 | 12 | 1.3 |
| retail | 17 | 40 | 9.6 |

So at 30,000 commits/s routing takes 0.5 to 0.75 cores, and lending and cutting about 0.1, or 0.2 for retail at its usual size. Advances already go to every core.

## Options

| Option | Verdict |
| --- | --- |
| Shards that each route | built earlier, in [routing.md](routing.md#one-coordinator-or-shards). Making the events once would not save it: that is 7 to 27% of a router's time, and the rest is probing, which each shard would partly repeat |
| One router, with shards that advance and cut | not built. It divides only the smaller column above. A view that two shards need must be duplicated, or be read through a protocol in which a slow view waits for every shard's next revision, and must move between those two states |
| Shards of views, with cuts across them | not built. Every cut would wait for the slowest shard in each batch |
| Routing on a thread of its own | not built. It would take 0.1 to 0.3 cores off the busiest thread, for one more hand-off, and every new watch would race with routing |
| **One coordinator that never does much at once** | built. Each view exists once, and an idle node wakes one thread |

Shards would still win on a large node that has its cores to itself, as they did before. This is an argument from a profile, and not a race between the two.

## What we built

**A late group.** A group had to open a cut in the batch that touched it, or its `first` would be wrong. That made lending a view cost two reviews of each group, and forbade
putting anything off. Now the group only notes the last revision at which it was current. Each view remembers its last run of known revisions, so a later review still finds the exact `first`, or
else falls back to the noted revision. A view that is known to be dear, or outlasts a slice, has its groups open cuts as before. So does one that comes back and is lent again, which ensures progress.

**Bursts.** The views or groups that one revision, part or view wakes beyond about 80 wait in `Bursts`, and so do their returns from the workers. A turn does what is due, and then
a slice of about 0.5 ms, or as much as it has just spent. Bursts and the workers' chunks have one order, in which small jobs pass large ones up to a bound.

**A share of each batch.** The coordinator took no share of a large batch. It now lends first, advances half a budget itself, and takes back what has ended. Routing counts against that budget.

**No low priority in overload.** Only one cause's burst goes to the low-priority threads. A node that is behind has only huge batches, and used to starve all its views there.

## Figures

These are hot commits of about 4,900 groups on that voter, which shared four cores with the generator.

| | Before | After |
| --- | --- | --- |
| CPU time of the turn that takes the hot commit | 13, 14, 20 and 38 ms | 4 to 11 ms, over ten |
| the coordinator's cores, one quiet run each | 0.37 | 0.35 |
| `hot_ms` and the p99 of untouched groups, in those runs | 129 and 63 | 132 and 73 |

**The latencies show no gain there.** The sockets and the generator fill those four cores during a hot commit. Noisier runs gave 187 and 188, and 1,007 and 964, before. They gave 232 and 147 after, and 566 and 204 at a load of 127.
The four changes were measured only together. When the thread was starved, later turns still grew to 21 ms of CPU, since a batch of many small commits is no burst.

On one thread, `scripts/cliffs --batch 45` shows no change beyond the noise. Retail took 164, 202 and 168 µs a commit before, and 185, 159 and 176 after. Freight took 60, 67 and 107, and then 44, 84 and 91.

## What failed, and wrong guesses

- We expected making events to be a large part of routing, and shards to be the way to the tail.
- At first any change of a late group opened its cut. A third of the hot groups also share a regional aggregate, so they were reviewed twice, and their pushes passed for those of small commits.
- At first a heavy client's views shared a burst with those of other clients.
- We tried the kernel's time slices, with a chain of five threads among nine busy ones on four cores. Its p99 was 17 ms as things are, 13 with long slices for the low-priority threads, and 11 with short ones for the
  chain, but the median did not improve. Long slices in place of the low priority took the median from 2.6 ms to 11. So the low-priority threads stay.
- Half of a socket thread's time is the kernel's `send`, and no method of ours passes about 1%. Three quarters of `IdleTimers.sweep` is the `send` of `alive`, which the protocol asks for each second. We changed nothing there.

## What is left

Routing is the limit. Workers help with it only from 512 changes on, which is over 10 ms of work where each change is dear. Sizing the stretches by their measured work lost once, in noisy runs
(`b534b570`). It is worth trying again on a quiet machine, with help only for batches of over 2 ms.
