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

## Figures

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

What is left to try: a cheaper top-k advance, which was half of the cost ([since done](view-state.md)); and opening a group's cut
only when another of its members changes, which would halve the coordinator's share.
