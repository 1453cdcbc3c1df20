# Hops that keep nothing

Lookups and their watches were 31 to 78% of the views' memory, and a control room had 22% of its consoles refused for want of it.
Every hop kept its input rows and a watch for each source, so a store's view of its sales held each sale only to hear if its product changed.
[Packing rows](view-state.md) had already been tried. We wanted a quarter of the heap and a third of the CPU. **Retail's heap came close. The CPU did not.**

## What we built

- **Flat tables.** Rows lie in one array, in columns as narrow as their values, and go to and from registers. A source's one row lies beside it.
- **Watches of 12 bytes**, where they had 24: a print of the key, and the numbers of a mask, a sieve and a view. A crowded key with no regions has no grid.
- **Chains.** A hop that mostly finds one edge runs in the lookup before it. The router walks each change of that hop back to the *first element*,
  and the lookup binds that element's matches at both revisions. The head's own sieve judges such an event, as if the element had just arrived.
- **Hubs at the end of a chain are watched, not walked back from.** A walk from a popular product would stall routing for every console.
  A view counts the ways to each hub that it finds. When one changes, it takes its only way, walks back, walks on from its sources, or uses a list that the views share.
  Behind a ranking's bound the ways are few and the search is long, so there it keeps them.
- **A view breaks its own chain**, and starts over, if a vertex has over 32 edges further on, if the search for the ways costs more than rows would,
  or if its own conditions reject most elements. That needs no new plan, so it also works for plans that share a part, which a `Surprise` never changes.

## Figures

A replay on one thread in batches of 30, under ZGC, on a shared machine at a load of 30 to 130. Heap is after a collection, less that before the first console.
Time is the thread's CPU time for each commit, from routing to JSON. **Times of one build differed by up to 40% between runs**, so a cell gives all runs that were made side by side.
"Now" includes the other changes of this release: registers, flat aggregates and rewrites.

| 1M edges, 2,000 consoles | Heap before, MB | Now without chains | Now | µs before | µs now |
| --- | ---: | ---: | ---: | ---: | ---: |
| retail | 212 | 105 | 56 | 127 | 82 |
| a control room | 315 | 151 | 130 | 160 | 81 |
| a support desk | 349 | 232 | 175 | 99, 117, 107 | 110, 114, 92 |
| a game | 118 | not run | 88 | 38, 44 | 48, 36 |
| freight | 75 | not run | 54 | 29, 42 | 30, 37 |
| social | 178 | not run | 98 | 7.6, 11.1 | 8.3, 11.6 |
| payments | 46 | not run | 40 | 41 | 35 |

| 5M edges, single runs at different times | Heap before, MB | Now | µs before | µs now | A hot commit before, ms | Now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| retail, 5,000 consoles | 988 | 203 | 210 | 136 | 556 to 738 | 551 to 572 |
| a control room, 10,000 consoles | 1,979 | 654 | 325 | 121 | | |

What each step gains by itself:

| Step | Gain |
| --- | --- |
| Flat tables and small watches | Social's state is mostly lookups. Its arrays and its lookups' objects fell from 149 MB to 74. Its time stayed. |
| Chains | At 5M edges, retail fell from 438 MB to 203, and the control room from 890 to 770. At 1M, side by side, retail took 95 µs for 102 and the control room 91 for 79. |
| Chains behind a ranking | The support desk fell from 218 MB to 174, and took 109 µs for 101. Its routing grows, since each later change is looked up in the grid of the rankings. |
| Packing names and vertices in a table | The support desk had 404 MB with objects and 392 with bytes, in plans that were mended later. It was counted at 559 and 393, since shared objects counted many times. |
| Deleting the cache of a hub's reads | Nothing lost: freight's hot commit took 14 to 15 ms once compiled, and 15 to 17 with the cache. |

The walk back is paid for every change, watched or not. It was 0.6 to 1.5% of the engine's time with all consoles. With one console in a hundred,
retail took 20 µs a commit with chains and 23 without, and the control room 13.4 and 11.7. The walk is skipped from a vertex that has just come or gone, which is most of retail's.

## What is left

The control room advances 4.6 views a commit. At three misses for a view and two for a read or a probe, of 150 ns each, we estimate a floor of 11 µs, and it takes 81.
The profile is flat. Lookups take about a fifth, routing a ninth, and no method over 3%. Much of the rest is scheduling, sorting and encoding.
Its largest member keeps the latest event of each load, at 500 bytes a load, mostly in a ranking for each group.

An aggregate of the whole graph keeps no matches, but still a row and two watches for each vertex that it starts from.
A chain ends at a subquery, so an `OPTIONAL MATCH` of one edge still keeps its rows three times. A hop with several types, no type or both directions joins no chain.
Chains have since been [taken through subqueries and hubs](shelves.md).

## Not built

| Option | Why not |
| --- | --- |
| Walk back from light vertices, and watch only the heavy ones | A vertex turns heavy while views are being made, and the router can't tell when all of them watch it. |
| Begin with one watch on the hubs' label, and refine it after needless wakes | It is free while hubs are rarely written, but a burst of writes would wake every view for each. |
| Chains through hops that fan out | A change would bind all its siblings again. An event's detail would have to name the whole way. |

## Wrong guesses

- When the support desk's heap grew from 347 MB to 404, we blamed the strings and vertices that tables held as objects. Packing them gained 12 MB. The rest was two plans that had changed.
- We thought that the random tests covered chains. With their settings, a chain hardly ever ended in a watched hub. A generator of its own found at once
  that a search for the ways to a hub didn't check the first vertex's label.
- We thought that the head's sieve made a later change cheap. If that sieve has no region, each view on the source is asked, which a tester found: 600,000 verdicts for 530.
  A chain that begins with a value and ends in a hub also read all the hub's edges in every view. Both now break the chain.
- We copied the table of masks for each new one. A test with 100,000 masks then took 44 s.

## The exact rules in 0.11.0

A hop that reads over a quarter of a label, or over 100,000 vertices, watches those properties on the whole label, and keeps nothing for each vertex. Writes to the others may wake it, and under a policy they always do.
