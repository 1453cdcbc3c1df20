# Searches for leeway that could spare nothing

The help desk's `inbox` merges the first rows of a few shared queues. Each of its advances should handle one row, but took 116 to 170 µs.
A profile of [one node](crowded-cores.md#how-we-measured) showed searches for [leeway](leeway.md), at about 11% of all the time of the engine and the slow lane.
Most of that was in searches which had outlasted a slice and moved to the slow lane, while their groups waited.

Any advance in vain earned a view credit towards a search. But leeway only lets the numbers of a part's rows move. These views are woken by rows that enter or leave a part, below their own page.
So they found ranges for due dates that never change, and lost them at the next wake.

An advance now earns credit only if every part differs from its earlier result in moves alone, which is the test that leeway itself makes.

Both builds ran at once, on one thread each, in batches of 30 commits. Each row is one pair of runs on a busy machine. The number of advances is the same.

| Workload | Figure | Before | After |
| --- | --- | ---: | ---: |
| help desk at 20M edges, with only `inbox` and `overflow` | µs for an advance of `inbox` | 116 | 27 |
| | µs a commit | 20.3 | 13.8 |
| a new forum, whose 2,000 front pages each merge about six boards' best posts | µs a commit | 269 | 114 |
| | MiB of views | 33.6 | 11.5 |

The price is a comparison of each changed part's rows after an advance in vain, of at most 512 rows.

We had taken searches to be bounded by an eighth of the wasted work. That holds only in the long run: a view's first search is nearly free of charge, and with churn most views are young.
Pricing the first search by the view's rows was not tried.
