# Where an advance's time goes

The goal was half of 0.8.0's CPU for views on retail, the help desk and the control room. **It was missed: their steps add up to about 3%, 9% and 2%.**
What paid was to do fewer units of work, on three workloads that were new.

## The profile

Each is one voter with a quarter of full size's consoles, at 30,000 commits/s, on six cores of a shared Xeon.

| 0.8.0 | Node's cores | Engine's threads | Advances and encoding, of those | Sieves and grids, of those |
| --- | ---: | ---: | ---: | ---: |
| retail | 4.3 | 2.0 | 73% | 2% |
| help desk | 4.1 | 1.8 | 40% | 37% |
| control room, plain | 3.5 | 1.4 | 60% | 5% |

No method has over 3% of an advance. On retail, first touches of a view's state are about a fifth, aggregation a fifth, sorting 15%, diffs and JSON 15%, and reads of the graph 12%.
With 20 consoles, whose state fits in the second-level cache, an advance still took 4 µs against about 6. So memory is not the limit. An advance is some 10,000 cycles of general code,
where three cache misses and two reads of the graph would take about 1 µs.

## What each change gained

Builds ran in one process on one thread, from routing to JSON, and took turns every 1,500 commits. Retail had 2M edges and 1,000 consoles, and the others 4M and 2,000.
All builds sent the same bytes. A cell is the time after over the time before. Each is one run, and we put the noise at 2%.

| Change | Retail | Help desk | Control room | Kept |
| --- | ---: | ---: | ---: | --- |
| A thread remembers 16 vertices with their properties, and a name its number | 0.99 | 0.97 | 0.98 | yes |
| A crowded watch's whole region is tested, from flat arrays, before its sieve | | 0.94 | | yes |
| A thread uses its JSON generator again. Retail allocates 11% less | 0.98 | | 1.00 | yes |
| A hub's change trusts the ways that the view has counted. Retail's hot commit took 50 ms for 58 | 1.00 | | | yes |
| Views of one plan advance one after another; not committed | 0.99 | | | no |
| Eight of them take each step together, to keep the code in the cache; not committed | 1.03 | | | no |
| Tables and the last version are fetched with the shelf (`b96ac809`) | 1.01 | | 1.00 | no |
| The comparison of two results is kept for the diff (`8b2d138d`) | 1.00 | | 0.99 | no |
| A view takes only the changes of a part that its threshold concerns (`985696b4`). In batches of 150 it gave 0.98 | 1.01 | | | no |

Compiler flags against unrolling and for more inlining gave 0.93 to 1.02 in separate processes, which is within their noise.
A box now leaves a crowded cell of a grid without a search, which was quadratic for a hub's views. Freight's hot commit at 20M edges then took 147 ms of one thread for 153, with the generator's change too.

## Fewer units

| Member | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| documents by tag, under a permission down a tree | A descent was guessed to branch at every level, and a scan for a few names ignored the hub that it met | It is guessed by sampled searches, and such a scan heeds surprises | 916 MB for 67 views | 19 MB |
| people at a company within two steps | Each of thousands of employees was paired with each friend, and only 4,096 edges were a surprise | 256 are, if each causes 16 units of work | 448 MB for 476 views | 68 MB |
| charts | [a busy sort key](busy-keys.md) | | 38 advances a commit | 3.3 |

With those, one voter served 10,000 of the document store's consoles at 30,000 commits/s, with a `fresh` p99 of 14 ms and no violation, in one run.

`stDev()` sorted its list, which was 60% of its time, and no longer does. It still goes through the whole group. An exact sum of squares would be incremental, but would change the last bits that old logs replay.

## Wrong guesses

- We took the code to be bound by fetching instructions, since each advance runs through all of it once. Running views in step gained nothing.
- We expected 5% from remembering vertices, since sibling views read the same ones. Their second read was already cheap.
- Each shortcut looked like 3 to 5% in the profile, and gave 0 to 2%.
