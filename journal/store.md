# The store: versioned cells and an undo log

## The problem

A node must hold 200M edges in about 10 GiB, take 30,000 commits/s on a fraction of a core, and let views read any recent revision
without a lock. Nearly all reads are of the newest few revisions. Hubs have a million edges, and the hottest key gains 120,000 versions
a minute. A checkpoint can take longer than history lasts.

## The options

| Option | A write | Trimming history | Built |
| --- | --- | --- | --- |
| Copy-on-write records and persistent trees | copies a path of 3 or 4 nodes for each hub edge, about 1 KB | frees each old copy; a checkpoint holds all of them | no |
| A base plus a log of newer changes | appends | merges each change into the base; the newest revision is the dearest to read | no |
| Structures changed in place, each with its own undo | small | free | no: every structure needs its own race protocol, and readers retry |
| Cells overwritten in place, with one undo log | copies one leaf or record to the log | moves a pointer | yes |

Only the last was built, so the other rows are estimates. It won on simplicity as much as on cost. Versions exist in one class, `Cells`,
and vertices, B-trees, indexes and the retry table's writers are plain structures over it. The undo log also rolls back a refused
commit, and lets a checkpoint follow changes as they happen, so that it needs no history.

Smaller choices:

- **An edge has no record.** Its handle packs its type and both ends, and its properties sit in its outgoing list. An edge table would
  have added about 16 bytes an edge, and passed the budget. Keyed edges do get a record, of roughly 60 bytes.
- **Blocks name vertices by label and id, not by handle.** With handles in blocks, reusing a handle would have to be a function of the
  log, while history is trimmed differently on each node. Replicas pay a hash look-up, and run the voters' code. The digest hashes each
  commit's effect, so it also notices a node whose data has drifted.
- **A page serves one block size, and is freed when empty.** An import adds one edge type at a time, so all records outgrow each size
  together. Free lists alone would keep every size that they passed through.
- **Degrees are estimates.** An exact count would rewrite a hub's record on each of its edges.

## Measured

`scripts/store-benchmark`, one run each, by the thread's CPU time, on a shared 32-core Xeon with a load average of 18 to 55. The same
code varied by 30% from run to run there. Commits come 30 to a log entry, each with a retry key, once history is full.

| | freight, 20M edges | freight, 200M edges | social, 10M | retail, 10M |
| --- | --- | --- | --- | --- |
| memory without history; for each edge | 660 MiB; 34.6 B | 5,970 MiB; 31.3 B | 23.1 B | 36.8 B |
| load, edges/s | 744,000 | 533,000 | 637,000 | 646,000 |
| apply, commits/s | 303,000 | 225,000 | 254,000 | 78,000 |
| replay, commits/s | 503,000 | 465,000 | 333,000 | 109,000 |
| checkpoint: size, write, load (page cache, wall time) | 481 MiB, 0.9 s, 1.0 s | 4,686 MiB, 7.9 s, 9.5 s | | |
| a property: cached; at random | 70 ns; 890 ns | 78 ns; 1,620 ns | | |

History and the retry table add up to 512 MiB and about 110 MiB at 30,000 commits/s. Two-vertex transfers, 560 to an entry, applied at
556,000 a second in the quietest run and 386,000 to 452,000 in others. Each retail commit deletes a vertex and makes one, with three
edges each. A graph with one edge for each vertex takes 68 bytes an edge.

## What the profile showed

A cache miss cost 300 to 500 ns, and a change is a chain of them. Rows marked "in turns" ran the variants alternately on one thread, on
the same commits (freight at 8M edges), so that noise hit them alike.

| Tried | Result | Kept |
| --- | --- | --- |
| Fetching only the vertices of a batch ahead (`1f6d43a`) | 401,000 edges/s, 167,000 commits/s | no |
| Rehearsing tree descents and the retry index too (`ee86363`) | 609,000 and 223,000; in turns, 42% and 29% faster than no fetching, and transfers 50% | yes |
| A bounds-checked segment for each chunk (until `cdefcdb`), against one constant segment | in turns, the constant one is 10 to 16% faster | the constant one |
| Copying short records a word at a time | in turns, no change | no |
| Copying to the undo log directly, and remembering name look-ups | in turns, no change | no |
| Zeroing log pages to warm them, and no jumps over cold undo entries | in turns, 4 to 6% on commits | yes |
| Rehearsing the far ends of a deleted vertex | no change on retail, in one noisy pair of runs | no |

The first guess was that look-ups by id were the only misses worth hiding. They were under half.

### A second pass

On an AMD EPYC the profile was flat: no method had over 9%, and waiting for the prefetched lines 11%. Each variant ran in its own
class loader, in turns on one thread, on freight at 8M edges and on transfers. Repeats agreed within about 3%.

| Tried | Load | Freight | Transfers | Kept |
| --- | --- | --- | --- | --- |
| Names looked up once for each commit, and a flat hash directory | +3% | 0 | | yes |
| With those, a prefetcher that skips new vertices and doesn't copy leaves, and writer's reads with no second look | +15% | +8% | +9% | yes |
| Then old values copied straight to the undo log | 0 | +2% | +10% | yes |
| Then records over 96 bytes rounded up to 32, for 1.7% more memory | +1% | +5% | | yes |
| Copying a word at a time, again | -6% | -8% | | no |
| Varints read without a branch; unchanged properties copied in runs; identities compared in a plain loop | 0 | 0 | | no |
| **All that was kept, in a later run** | +15% | +10% | +12% | |

Replaying transfers gained 19%. The retry table is 18% of a transfer. Indexing it by runs of `seq` might save half of that, but
its hash is in the stored format.

## Stalls

Memory that the process has never touched is the one cause that we found. On a virtual machine that hands free pages back to its
host, the first touch of a huge page took 6 ms for 40% of them, and 0.1 ms for the rest. The graph takes a new one every few seconds,
and several a second while its history fills. Another thread now touches the next 16 MiB. Over 200 s of commits at 20M edges, the
entries that took over 1 ms of the thread's CPU time fell from 17 to 2, which were the first entry and one in the seventh second.

We did not trace those two. One stall of 0.8 s, seen once at 200M edges, did not come again and is still
unexplained. The checkpoint's turns at the writer's lock were a candidate, and [are gone](checkpoints.md).

## Memory outside the heap

A voter with freight at 30,000 commits/s, in MiB. The first column is from the store alone, and the second from a node. Both predate
the rounding above.

| | 20M edges | 200M edges |
| --- | --- | --- |
| the graph and the retry table (about 110, and none on a replica) | 780 | 6,050 |
| history | 512 | 512 |
| the feed's ring, at most | 192 | 660 |
| the JVM's own, without the heap | | 70 |
| what `malloc` keeps | | 80 |

The ring was an eighth of the heap's limit, 640 MiB, at any size of graph. It is now at most a tenth of the graph, or 192 MiB: a replica that is
further behind copies the graph sooner than it would replay. History takes 390 bytes a commit, so its bound in bytes comes before
its minute, and smaller entries would give a longer history, not less memory.

## What went wrong

The writer described a dead edge by its record at the newest *published* revision, as readers do. A keyed edge that was made, removed
and looked for within one block had no such record, so applying threw, and would have halted every voter. Random commits missed it,
because they drew their targets from the graph before the commit. The simulation found it, and the model test now repeats and undoes the
changes of the same entry.

Three faults were planted to see whether the race tests notice. They caught a missing second look at a cell, and a missing check of the
horizon, within 8 s. They missed a hash search that ignores a rebuilt page, which now has a test that forces that order.

## Limits

- A key that changes less often than once in 2 MiB of undo has a plain list of versions, so an old read of it takes up to 256 steps.
- Tree nodes are freed when empty, and never merged. [Bounds in the store](store-bounds.md) covers compaction.
- A property index lasts until the node restarts, and a node has at most 256.
