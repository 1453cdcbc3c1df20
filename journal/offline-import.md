# Importing into a new cluster by sorting

An import is commits, and one thread applies them. Loading 200M edges took over nine minutes, nearly all of it on that thread, and every trial at that size began with it.
A new cluster has no readers and no log, so its first checkpoint can be built directly. `abreast import --data` does that.

## The design

`BulkLoad` in `core/graph` takes encoded puts and links, and owns no file or thread. One stable external sort, `Sorter`, serves all its stages.

1. **Read.** One thread inflates. Others split, parse and encode chunks of 256 KiB with the online import's reader and the commits' codec, so both have the same checks. The bodies are spilled.
2. **Number the vertices.** Each chunk's vertices are sorted by the hash of their id, and compared exactly. The first put creates a vertex, and the other mentions are sorted back into the order of the input.
   A vertex's cell is the rank of its first put, so the file's locality stays, as it does with commits.
3. **Sort the changes** by vertex, list and far end. Edges that need a cell go through one more sort, which is empty for most graphs.
4. **Build** each record and tree once, in ranges that are cut by samples of the runs. So the few vertices that most edges end at don't fall to one task.
5. **Write** the frames in order of cell.

A stable sort keeps the edits of one element in the files' order. So `add`, `replace`, removals and labels fold exactly, and a refusal is that of the first faulty change. The files are read again to find its line, which costs nothing when all is well.

| Choice | Why |
| --- | --- |
| Sorting ids, and no table of them | An earlier trial kept 63-bit hashes in the heap. At 113M vertices that is gigabytes, and a collision would silently merge two vertices |
| The usual JSON reader | That trial's own parser took no escapes and checked little. Parsing is about 60% of the CPU, but on many cores it hides behind the inflating |
| Deletes, guards and Cypher are not sorted | They depend on other elements. From the first such line, the built graph is loaded and takes ordinary commits, so every file that imports online imports here |
| Constraints are an option, checked on the loaded graph | Neither an import nor an export can hold one. Checking by another sort would have been a second statement of their rules. The price is the graph's memory |
| Frames are spilled, and then copied | The header states the number of cells, and the checksum runs through all frames. The copy is 0.5 s for 20M edges |
| No inflating in parallel | One gzip stream can be split only by guessing at block starts, with an inflater of our own. It would save perhaps 20 s at 200M |

## Measurements

All are on four cores of a busy shared machine, from gzip, with a warm page cache. The table has core-seconds, with the JIT's work, which is most of the first column.

| Stage | Control room 2.5M | Control room 20M (two runs) | Helpdesk 20M | Arena 20M |
| --- | --- | --- | --- | --- |
| Start | 2.0 | 1.7–2.9 | 2.4 | 2.6 |
| Read | 11.8 | 43.5–44.8 | 54.5 | 50.8 |
| of which the inflating thread | 0.7 | 3.7 | 4.4 | 3.7 |
| Sort and match ids | 4.6 | 8.3–9.7 | 22.2 | 12.7 |
| Sort changes, and match keys | 2.9 | 8.9–12.1 | 16.6 | 16.1 |
| Build | 5.2 | 5.9–6.2 | 7.8 | 7.8 |
| Write | 0.3 | 0.9–1.1 | 1.1 | 1.0 |
| Wall time, in seconds | 6.9 | 18.8–19.5 | 27.6 | 23.7 |

- The online import of the control room's 20M edges took 115 s on the same cores, node included. When the machine was busiest, the offline one took 29 to 38 s.
- The serial part is the inflating and the writing: 4.3 s of 72 core-seconds. Ten times that is the floor for 200M edges, about 43 s, and by arithmetic 28 cores need about 55 s. That size was not run here.
- With `-Xmx256m` the same load took no longer than with the default heap, and its peak was 0.4 GB in place of 2.3. Temporary files and the checkpoint peaked at 2.1 to 2.4 times the checkpoint.
- On all three workloads at 2.5M edges, the sorted exports of both imports were identical.
- CSV is slow: 4M rows took 19 s. Its reader infers types and numbers parallel edges in order, on one thread, in two passes. That is the next thing to split.

## What we guessed wrong

We took the reading thread for thin, and at first it used 9.2 s for 20M edges, of which inflating was 3.8.

| Change | That thread's CPU |
| --- | --- |
| Only the online import notes which labels its unrepeatable lines reach. One `add` in a line had sent all its changes through a sorted set | 9.2 s to 6.4 |
| Allocating chunks, finding their last line and ordering results go to a second thread | 6.4 s to 3.7 |

Chunks were first bounded only by their number. A line may have 16 MiB, so they are bounded by their text too.
