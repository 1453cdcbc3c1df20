# Indexes: keys of any length, boxes, and fences for the clock

## The problem

The range index of 0.2.0 filed a number under 31 bits, 24 of them fraction, and filed nothing else. A range of Unix microseconds, ids,
strings or dates read its whole label, and a viewport read a strip. `scripts/cliffs` ranked pages of ids, prefixes and windows worst.
No index was ever dropped, so 256 mistyped reads used them all up.

The times here are CPU time of one thread, on a machine with three runnable threads for each core. Counts are exact.

## What a key is

| Option | Outcome |
| --- | --- |
| Learn a monotone map to 31 bits from a sample, and keep the tree of longs | Not built. Ids and times grow past the sample at once, and strings on either side of a cut such as `tenant-7/` tie by the thousand. It needs rebuilding for ever. |
| A tree whose keys are bytes | Chosen. Each page has one width, so it is searched by bisection. A million floats take 13 MiB, and a million strings of 21 characters 32 MiB. |

A box does need a sample. Interleaving the raw bits of a time and a price would order by price for twenty bits, which is a strip again.
So each axis is cut at 4√n sampled values, and the stripes' numbers are interleaved. The squares are coarse on purpose: a small move
mostly stays in its square, and costs the index nothing. A fresh sample shows when the data have left the cuts, and the index is then replaced.

A coordinate that is no coordinate fails the query wherever the vertex is, so it has a square of its own that every search reads. Two
spans joined by AND would lose it when only one is odd. That is why `Region.Area` is a kind of its own.

## Ranks

Routing and a ranking's bound work on one long. It held seven characters of a string, and 52 bits of an integer.

- A range of strings with a long common start is routed by a hash of that start and the five bytes after it.
- A ranking that starts from an index measures strings from the first one that it meets. One prefix for the whole plan was the first
  idea, but it fails with many tenants in one label.
- We guessed that ties among large integers wouldn't matter. With 8,000 consoles over 200,000 serial numbers from 2^62, a range took 105 µs a
  commit, and the pages didn't finish opening in 10 s. Integers above 2^53 now have half of the numbers' ranks, and floats lose one more bit.
  The range takes 30 µs, and the pages open in 0.8 s.

With the same sizes and ids like `https://fleet.example/tenant-7/order-000000001234`, a prefix takes 19 µs a commit and a page 32 µs.

## Building

0.2.0 inserted vertices in the order of their handles, under the writer's lock. Now a run is read and sorted without the lock, and appended.

| A million vertices | 0.2.0 | runs of 2^18 (`d555215`) | runs of 2^20, appended |
| --- | --- | --- | --- |
| equal strings | 0.79 to 1.17 s | 0.83 to 1.06 s | 0.41 to 0.85 s |
| order of floats | 0.63 to 0.98 s | 0.71 to 0.89 s | 0.40 to 0.49 s |
| order of strings | none | 1.2 to 1.6 s | 0.81 to 1.15 s |
| a box | none | 0.76 to 0.91 s | 0.59 to 0.76 s |

We expected sorting alone to be several times faster. It gained nothing, since each entry still compared itself with its whole path and
missed the cache three times. Now three fifths of the time go to reading and sorting, which commits don't wait for.

## Dropping

All indexes share one table of cells, so a freed page is still safe to read. A reader marks the index as used after each page, and the writer
drops only one that stayed unmarked; both use one atomic word. Waiting for history to pass the drop was rejected, as an idle graph's history never does.

## Windows on the clock

A comparison with the clock kept an entry for each vertex of the label. A *fence* is a bound that holds for a lease, and is part of the seek's input row.
When the lease ends the row changes, and the usual delta rule takes the old range out and brings the new one in. No operator had to change.

| 100,000 vertices, due over ten minutes | 0.2.0, for each view | now |
| --- | --- | --- |
| a window of one or two seconds | 10 MiB | 43 KiB |
| overdue, in one of 20 regions | 0.8 MiB | 43 KiB |

A renewal takes a revision, so the first version made an idle cluster commit for a view of three loads. Small labels now have no fences.

## Trucks

A million stored points astride the date line, and 40,000 consoles with about 100 each, half by radius and half by box. `scripts/cliffs --batch 20`:
a move changes 4.1 groups with 4.6 advances, and takes 45 to 58 µs from routing to encoded pushes, and 6 to 9 µs to apply. The views hold 176 MiB,
and open in 6 to 10 s of one thread. At 20,000 moves a second that is about one core, before the sockets.

## Terms, edges and second labels

`$word IN p.words`, `toLower(u.name) = $n` and `-[:BORROWED {slip: $slip}]->` all scanned, and the first two heard every write to their property.

An index of values and its watch keys now file a property under any number of *terms*: its elements, its text in one case, or the starts of that text. A value of the wrong type fails such a query, so it has a
term of its own that every seek takes too. A list of over 256 elements has that term alone, which bounds what a reader's query can add to one write.

For prefixes we weighed an ordered index of the folded text. It would take a sixth of the entries, but ranges have no place for values that fail, and it would need a new kind of load in every sieve.
Starts of eight lengths needed nothing new. The price is that a prefix of five characters reads all that share its first four.

An index of edges has the edge's handle in its key. Its views watch the whole type, and the region of their condition keeps other values away, so routing didn't change. It is used only for a value that is on about
one edge in a hundred or fewer, in a pattern with no id and no permission.

A second label was sought by one lookup for each first label, and then a visit that kept a row for each vertex. Sharing slots between those lookups was the first idea, but a ranking's cut-off belongs to one lookup.
It is now one lookup with a segment for each first label. It still reads the whole label to open.

| As the node counts | Before | After |
| --- | --- | --- |
| a word among 50,000 lists | 150,000 steps to open, and each write is tested for all 200 views | 88 steps, and one test |
| an edge among 50,000 | 5.5 MB | 2 KB, and 12 steps to open |
| the newest 20 of 100,000 by a second label | 5 MB | 2 KB |

On 10,000 vertices, a view of an element opens in 0.17 ms of CPU time in place of 1.6, one of a folded prefix in 0.23 in place of 3.6, and one of an edge in 0.09 in place of 14.6. Those are single runs.
What these indexes add to a write was not measured.

## The exact rules in 0.11.0

The point may be stored, or made of two properties with `point({latitude: t.lat, longitude: t.lon})` or `point({x: t.x, y: t.y})`.
Areas may cross the date line or cover a pole.
In a label of over 8,000 vertices, a view of a window looks ahead by half the window's width, and then looks again. With one bound, it
looks ahead by a second for every 2,000 vertices. Each look takes a revision, even on an idle cluster, but one view takes at most one a second.

An index tells strings apart by their first 128 characters, and numbers to within their last two bits.

Each node builds the indexes that its queries need, while commits go on. The first group that needs one waits for it, and so does a
one-off read with `=`, `IN` or `search()`. Other reads scan the label, and a second such read has the index built.

An index costs memory, and some time on each write to its property. A node keeps up to 256, and drops one that no query has started from for ten minutes, or for a few seconds if it needs the place.
It also drops its largest when memory is short, and those to which one commit has made 16 million edits. A running view needs none until it looks more vertices up.
Queries have a dropped index built again, and scan if there is no room. A name that the graph lacks gets no index.

An index answers only from the revision at which it was built. A join that lacks its index makes a table of the label for that evaluation, if that fits in a quarter of the view's free memory.
The table takes 8 bytes a vertex for `=` or `IN`, and 12 for a range or an area. It narrows an area by one coordinate only, and strings by their first few characters.
A view that still costs too much waits for the index, and then starts over at a newer revision.
