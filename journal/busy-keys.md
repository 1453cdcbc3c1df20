# Sorting by a busy counter

A music service's charts sort by `t.plays` and don't return it. Each play of a top track woke every chart that has it, and the order
almost never changed. With 4M edges and 2,000 consoles, a commit made 38 advances and cost 940 µs. Over 99.9% of the charts' advances changed no row.

## Options

| Option | Verdict |
| --- | --- |
| Make such an advance cheaper | Not built. At a tenth of its cost, full size would still take 14 cores on each node. |
| Delay views that are often woken in vain | Not built. A group has no cut until its members have advanced, so this is paid in freshness. |
| Round the key to a fixed number of bits, and read it exactly only on a tie | Not built. No width suits both counters and times. |
| Ask once for each write whether it passes any vertex of the label | Not built. It needs an index of the busiest property, and most vertices that a write passes are in no chart with it. |
| Share the ranking | It serves charts of one hub, but not one that leaves out what its user has heard. |
| **Give each key only the precision that tells it from its neighbours** | Built. |

A step keeps the key that it last read of each vertex, and hands that on. Around the key lies the widest aligned block of ranks that holds no other key.
The vertex's watch lets a write through only if it leaves the block. Blocks are aligned, so a property has at most 58 sieves, however many views there are.
A key that lands in another's block has that one read again.

It costs a row and a watch for each vertex, which is waste for a key such as a time of creation. So a view takes this plan only after such writes have cost it
as much as starting over would.

## Figures

One thread of a shared Xeon, from routing to JSON, in batches of 30. These are single runs, and only the counts repeat.

| Build | Commits before those timed | Advances a commit | µs a commit | Views, MB |
| --- | ---: | ---: | ---: | ---: |
| before | 3,000 | 38.0 | 940 | 270 |
| coarse keys, with twice the patience | 30,000 | 6.6 | 215 | 311 |
| coarse keys | 165,000 | 3.3 | 93 | 337 |

About 30 MB of the growth is other members, which grow with the commits.

**By itself this did not make the workload fit at full size.** One voter on six cores, with 10,000 consoles, shed most of its groups in both of two runs, before and after new views learnt from
the others. Neither had a violation. In the second, much of the time went to starting over and to sieves with no region. A ranking has none if its own step has a test that can fail, such as `NOT t.explicit`.

## Wrong guesses

- We thought that each view could learn for itself. On a real node with 10,000 consoles, thousands started over in the first seconds. The node shed groups,
  which came back and had to learn again. Once 16 views of a query have needed coarse keys, any view of it that starts now takes them at once.
- The lookup no longer hands the key on, so its sieve stopped comparing it. Two kinds of sieve then missed a vertex that crossed the ranking's bound: one that can't make the
  bound's test, and one whose region lacks the bound. `BusyKeysTest` found both, in 9 of 40 seeds and in 1 of 12. With every view forced onto this plan, the general random tests missed the second.
