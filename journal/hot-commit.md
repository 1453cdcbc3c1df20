# The hot commit

A depot closes, and 60% of the groups change through 12,000 distinct views. The targets are 100 ms to
the last console, and twice a bare broadcast of the same bytes at most.

## Where the time goes

A profile of hot commits alone, on a node with 10,000 consoles, gave for each commit 207 ms of view
work (6,300 views at 33 µs), about 130 ms of socket writes, and 44 ms on the coordinator. We had
expected the writes to be most of it. They would be if one view changed, but here nearly every group
has a view of its own. The three overlap: workers hand views back sixteen at a time, and a socket
thread is woken for every 32 cuts.

## What we did

- The coordinator gives a large batch to the workers and does not wait, so it goes on with later
  batches.
- Later batches that also needed workers queued behind the hot one. Chunks of a small batch now pass
  those of a large one, up to three times its size.
- Workers encode each delta, once. A socket thread only splices bytes.
- Each connection had a scheduled task for `alive`. Reordering those took about a tenth of the
  socket threads' time, and each outlived a young collection. A thread now sweeps one array.
- Twenty-four workers in each of four nodes on 24 cores were no faster than six.

## First figures

| load | machine | hot commit (ms) | bare broadcast (ms) | untouched groups meanwhile, p50 / p99 |
| --- | --- | --- | --- | --- |
| 20M edges, 40,000 consoles, 30,000 commits/s, four nodes | idle, 24 cores | median 131, worst 172 of 3 | not run | 57 / 139 |
| 10,000 consoles, 15,000 commits/s, two nodes; three runs | busy | 77, 125, 77 | medians 33, 26, 26 | 22 to 31 / 64 to 101 |
| the same, with a member that all share and that changes 10 times a second (109,000 pushes/s) | busy | median 74, worst 152 of 199 | median 60, worst 106 | none untouched |

"Busy" is a 32-core machine with a load average near 50 from other work. No run had a violation.

With one shared view we are within 1.3 times the broadcast. With a view for each group both targets
are missed: 2.3 to 4.8 times the broadcast, and over 100 ms at full size. The untouched groups feel
it too, since the hot commit takes every core, and the first turn after it spends some 25 ms routing
and opening cuts.

## Second pass

We traced hot commits through the nodes and the generator on one clock. Views were done after about 40 ms,
sockets after 70 to 90, and the generator went on reading for 20 to 50 more. No stage waits for another:
the machine is out of cores. A hot commit alone costs each node 120 ms of socket writes, of which three
quarters is the kernel's loopback TCP, 110 ms of view work and 28 ms on the coordinator. The ordinary load
holds eleven of the 24 cores meanwhile.

What helped:

- The generator had one reader a process, and spent a third of its CPU collecting the consoles' rows. It now has
  two, keeps a hash of each row, and parses a burst only after reading it.
- Netty reads no socket while it has tasks, so commits waited behind 6,000 pushes. A lane now yields every
  0.5 ms. `ack_ms` p99 in a second with a hot commit fell from about 45 to 20. That change let a flood of commits
  starve the pushes, and hid their age from the `lagging` notice. The fault suite found both, and `85439d3` and
  `a415adb` mend them.
- [Packed view state](view-state.md) and [ZGC](collector.md).

What didn't. Each pair took turns on an idle machine, three runs of 40 s with four hot commits each:

| change | median hot commit, before | after | |
| --- | --- | --- | --- |
| entries 2 ms apart, six socket threads, and no chunk passing another (`aef7628`) | 97, 119, 125 | 95, 100, 104 | the two slow runs before had a contended host; `fresh_ms` p50 rose by 0.7 to 1.3 ms, and CPU did not fall |
| a generator that polls, so that no write has to wake it (`59a8903`) | 91, 103, 104 | 86, 99, 109 | 5% less CPU on the nodes, which no user would see |
| lower priority for workers, the compiler and the collector | 115 | 106 | one run each, on 16 cores |

**The floor in the first table was too high.** `--floor` runs both ends on the generator's eight cores. With the
whole machine, a bare broadcast to 24,000 sockets took 46 ms, not 84, so the 1.7 times that we once reported was
really about 3.

The host matters as much as any of this. On one day the same build's median was 58 ms while the leader needed 2.2 cores for the
ordinary load, and 105 to 110 on a host where it needed 3.0. The worst commits of a run were [the heap's growth](collector.md#the-heaps-growth).

What is left: taking finished views back in the middle of the first turn, which would start the writes about
9 ms sooner; and consoles on other machines, where a write does not also run the receiver's TCP.

## A member that all share

15,000 consoles on three voters and 16 cores, at 30,000 commits/s, with one more member in every group that changes
ten times a second. That is 182,000 pushes a second. In three runs of 25 s each change reached the last console in
47 to 48 ms at the median, and 66 to 93 at worst. Other pushes had a p99 of 36.

## Third pass

With routing by predicate, freight's worst hot commit went from 131 ms to 245. We guessed that views were starting over when the
hub closed, because a ranking's bound no longer held enough rows. They were not. Samples of every thread, laid out in steps of
10 ms, showed eight workers using 1.3 cores for 150 ms. Each of 6,000 views took the lock of one shard of the watch index, that of the
hub's key, and each then slept until the last had woken it. The same picture of the social workload showed no socket at work for
the first 55 ms, since the coordinator opened every cut, and then took every view back, before it closed any.

These are single runs of one voter with 10,000 freight consoles on eight cores of a shared machine, unless the row says otherwise.

| change | result | |
| --- | --- | --- |
| spin for a shard's lock, and take views back between the reviews of groups (`5ef9af16`) | hot commits of 184 and 196 ms became 130 and 141 | kept |
| give batches of over 1,900 views to threads of a low priority (the same commit) | with a hot commit every 2 s, `ack_ms` p99 went from 31 to 20, and the median hot commit from 114 to 128 | kept, since every writer feels the first |
| give a ranking over two hops a sieve for each row only once it has been woken in vain (`c3c7f60f`) | those sieves were a fifth of a hot commit's view work, and a third of the node's objects | kept |
| send only the views that the hot revision itself woke to those threads, and cut the batch's other groups first | on four nodes, the low priority had raised the p99 of untouched groups from 53-85 ms to 115-154, since the small commits of the same batch went with the hot one | kept |
| leave a hot commit's views in a queue, and open their groups' cuts only when their turn comes | not built. A push must say since when its group was out of date, and that is known only if the whole group is looked at in the batch that touched it | |
| generational Shenandoah, for its short references and huge pages | view work on one thread fell from 22 µs a commit to 15. On a real node it did not fall, and the collector took 0.5 cores for 0.2 | dropped |
| plain Shenandoah | the collector took 1.9 cores | dropped |

Late groups have since made it possible to leave those views in a queue: see [bursts.md](bursts.md).

A hot commit now allocates 45 MiB on such a node. What is left is flat: about 25 µs of view work and 20 of socket work for each group.
