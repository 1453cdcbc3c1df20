# Bounds in the store

## The problem

Ordinary commits could halt every voter, and again at each restart, because some loop, queue or copy in apply had no bound. Each
was reproduced on 0.2.0 with real processes. Anything that decides an outcome must be the same on every node, while handles, the
order of edges and the length of history are not. Timings below are single runs on a shared machine with a load of 30 to 70.

## Hashes

The prefetcher took a 32-bit hash's first cell for a vertex, and parsed a keyed edge's record. It now checks. The index's hash had no
key, so 6,700 chosen ids filled a page. It is rebuilt at each load, so it could become PolymurHash with a key drawn by each process.

The first version (1af54c1 to 7af74ef) hashed every name of every commit that way. Against 0.2.0, in turns on one thread, on freight
at 4M edges, apply was 7 to 9% slower. With a small cache of names under the plain hash, and one look-up of the writer, it is 2 to 5%
slower once warm, and loading 1 to 3%. Two copies of 0.2.0 differed by about 1%. The key was first drawn inside `graph`, which broke the
rule that the core owns no randomness; the command now hands it in.

Running the views' tests with keys of five bits found one more fault at once. The touch for a new property name had the detail 0,
which a view whose key collided took for a vertex.

## Long properties

All of a vertex's properties shared a cell, so an `add` beside 2 MB copied 2 MB to history, and hashed it for the digest.

| Option | Built |
| --- | --- |
| A cell for each long value | no: 100,000 short properties would still be copied whole |
| Differences in the undo log | no: an old read would replay them, and the copy and the hash would remain |
| A B-tree by name, of the kind that edge lists use | yes: a write copies one leaf, and a read of one property touches no other |

Properties move to a tree above 2 KiB and back at 1 KiB, so that no commit can make them flip at each change. Both layouts go
through one merge: it is given only the properties that an update names. With bodies of 100 bytes and 1 MB, a node took 20,000
commits/s at 88 and 81 microseconds of CPU each. The tree and its digest need feature level 2, as 0.2.0 must be able to load a checkpoint until then.

## History within a block

Old entries still replay under the old rules, so one block may write 10 GB of history.

| Option | Result |
| --- | --- |
| Trim past the published revision, and let checkpoints follow the block (3c73779) | Memory held, but nothing could be read until the block ended. With 16 MiB of history, 800 pipelined deletes of 1 MB ended groups that 0.2.0 kept |
| Merge the rest of the block: one undo entry for each cell, and throwaway copies for refusals (95de25a) | The groups live, a backup has little to follow, and the revisions that are lost would mostly have been trimmed |

The guess that readers would simply try again was wrong: a view gives up after a few setbacks, and those came within one block.

## Hubs

An `unlink` by key with an open end walked the hub: 13 ms at 500,000 edges, 50,000 times in one commit. A budget would have refused
legal work, and could not have helped a log that 0.2.0 wrote. So a list that has been walked 16 times gets a tree by key, on that node
alone. The commit now takes about a second. A guard that searches for values stops where the node's own order puts the match, so
it is charged for the whole list.

A delete now counts its edges first, and frees its own lists whole. Of 900,000 edges, that took 124 to 164 ms once warm, against 369 to 397.
Refusing 1.1 million took 3 to 5 ms, against 13 to 24.

## Names

Numbers of names enter records and the digest, so freeing them has to be a function of the log. Versioned dictionaries would have
put a search into every read. Instead the name that has been unused longest gives up its number, once 16,384 are unused, and a node
that still has its last use in history forgets that far. A clock hand was written first, and dropped: it would sometimes pick a name that had just
died, and cut history to nothing. Views keep a property's bit for good, so a name that can be freed takes its bit from its text.

So history ended early if 16,384 labels or types fell out of use within its 60 s. A node can't wait for its own history, since all must free the same name.
From feature level 10, they [wait for 60 s of commit time](bugs/new-labels-end-history.md).

## Giving memory back

Compaction moves values without an undo entry. A reader checks that the address is unchanged after its copy, and that no new pass
began, which rules out a move there and back. Deferring the free until history had passed would have needed no check, but
checkpoints read without regard to history.

| | Before | After | After a restart |
| --- | --- | --- | --- |
| nine of ten vertices deleted, of 2M: the graph | 669 MiB | 183 | 182 |
| the same: resident outside the heap, with the feed's ring | 955 | 534 | 331 |
| the same: checkpoints | 445 | 54 | 56 |
| 100,000 records that grew and were cleared | | 21 | 22 |

While 1M deleted vertices were freed and compacted, a console's pushes had a p99 of 11 to 18 ms in each two seconds, and 11 to 14 before.

## What an independent reading found

Each was tried on one voter with `ulimit -d` at 2 GiB, a 384 MiB heap and `--history-mib 64`, which makes the graph's limit 934 MiB.

| Input | Before | After |
| --- | --- | --- |
| values of 33 KB, until the graph is full | the voter died first: each value took a 64 KiB page | `graph_full`, with 1,117 MiB in use |
| a full graph of 5 KB values, deleted in random order in one commit | the voter died: pages came free only at the end, and history held a copy | `too_large` at 256 MiB |
| the same in 19,360 commits sent together | not run | those past 64 MiB in one entry get `overloaded`; 1,058 MiB in use afterwards |
| 1,000 guards over 100 edges with 500 KB values (no cap on memory) | apply took 8 s, in proportion to the guards | a long value is passed over by its length |

The first guess was that any mass delete doubles memory. Values of 100 KB deleted in order did not, because history took their pages.
Counting the allocator's rounding in the graph's size would have mended the first row too, but it would have tied a replicated number to
one layout for good. So long values now share slabs of a few pages, which waste at most a fifth.

Other shapes still take more memory than their size. Measured as the rise in `graph_bytes` over that in `graph_size_bytes`: 1,000 small
integers on each vertex 3.4, edges of 100 types at random 2.0, strings of 64 bytes 1.4, doubles 1.1 and bare vertices 0.75. Indexes
count for nothing. A better formula would have missed the next shape, so each voter instead scales the room that it reports by what
its graph really takes, and the leader logs that as before. Under a cap of 1,400 MiB, the first shape then got `graph_full` at a size
of 182 MiB, where the limit had been 416, with 628 MiB in use. Returned rows took 115 MiB of the retry table in 10 s, and may now
take an eighth of the limit.

## What a search on 20M edges found

Random heavy commits ran against three voters and a replica with a generated graph of 829 MiB. Each node had `ulimit -d` at 2,560 MiB and a 384 MiB
heap, so the limit was 986 MiB. A bystander timed its own commits. Each finding was then cut down to one voter, where the figures are from.

| Input | Before | After |
| --- | --- | --- |
| a retry of `RETURN '\uD800'` | the kept rows could not be decoded, which halted the voter at each restart | a bad query; any result is decoded before it is kept |
| 100 deletes of a hub of 900,000 edges, each in a commit that then fails | the bystander waited 40 s | 1.5 s: refused work has a share of the log's time |
| 60,000 changes of an indexed value, then 3,000 look-ups of the old one | 17 s, as each passed over all the stale entries | 0.9 s: the index is asked once for each value |
| 20 refused commits that search such a hub by key | 37 s, as each undo dropped the hub's tree | the trees are undone too |
| a stage of 120 MiB with a heap of 256 MiB | the voter died | `too_large` at 21 MiB: the log carries the smallest heap |
| three ordered indexes on 2M vertices, a few with long strings | 820 MiB, and two voters died: split pages kept the widest key's padding | pages narrow when they split, and an index with no room is refused |
| a second seed, with history full | two voters died outside the graph: malloc kept 300 MiB that was free, in 20 cores' arenas | two arenas, and 8 MiB more is reserved for each core |

A cap for each log entry, like that on rewritten bytes, was not chosen for refused work. It would refuse the short commits behind a long one, and
the next entry would run another. Accepted commits aren't charged: a delete has been paid for by writing the edges.

## Limits

- Edges of the 128th type still take a record. A handle has no bit to spare, and stored edges would have to be found both ways.
- Long properties that 0.2.0 wrote stay in one cell until their first change, so a guard or a read on them copies them all.
- A change that is refused half way doesn't count against its entry's 64 MiB, since how far it got differs between nodes.
- Slots and the hash index never shrink.
- A guard that searches a hub and holds has no share. Nor has the decoding of a very long list that a guard or a query reads.
- A block that drops over 16,384 names and makes new ones can leave nothing to read until it ends.

## The exact rules in 0.11.0

A `replace` counts 64 bytes towards the limit on overwritten properties for each of the vertex's labels past the 256th. Towards the 16 MiB of a commit's names, each added or removed label counts together with its vertex's first label.
Refused commits may remove 2,500,000 edges before their rate is limited. Guards may search 1,000,000, or twice as many if their commits apply, and a commit's first search is never refused short of the limit for one commit.
