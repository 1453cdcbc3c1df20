# One array for each view

After [registers](registers.md) and [chains](chains.md), an advance still passed through about 25 objects and arrays, and we took their
cache misses to be most of its time. The goals were still a third of 0.7.0's CPU and a quarter of its heap.
**Retail's heap met its goal, and the control room's came to 30%. Their views take 46% and 56% of the CPU, so that goal was missed again.**

## What we built

- **A shelf.** A view's numbers, tables and rankings of up to 1 KB lie in one array, at positions that the plan gives out. A step has no
  object in an idle view. Its task opens what it needs for one advance. A table that grows moves out, and is gathered again as the advance ends.
  Searches and the join with a shared part still keep objects.
- **A group's ranking is a few bytes in its row**, where it was three to five objects. It stays packed while changes pass beyond its boundary.
- **Chains pass through subqueries and hubs.** An `OPTIONAL MATCH`, `EXISTS` or `COUNT` of hops that find one edge keeps nothing.
  A hop out of a hub keeps no rows either. The hub's own watch hears when that edge comes or goes.
- **A seek of one fixed id keeps no rows.** If its vertex comes or goes, the view starts over once, and keeps them from then on.
- **A row that changes takes the place of its old self** in the next lookup, and the two share one walk.
- **Conditions on the clock lie in tables**, with the first expiry of each 64 rows in place of a sorted set.
- **Smaller things.** A call that reads nothing of the row is remembered within an advance. A sum and an average of one value share
  their words. Tables give back their spare room after a first evaluation. Incoming edges are fetched together.
  Times, lists and maps are compared where they are packed, and a returned vertex of up to 500 bytes is packed.

## Figures

Each workload has 1M edges and 2,000 consoles, and ran through the live engine on one thread, in batches of 30, with a node's flags.
The builds of a row ran at the same time as separate processes, with that thread on one shared core. All sent the same number of bytes.
Time is the thread's CPU time inside views, by a profiler's share. Heap is what a collection leaves, less that before the first console.
**Each is one run, at a load of 20 to 110, and we put the noise at 15%.** Counts and sizes repeat.

| Workload | µs a commit: 0.7.0 | Before | After | Heap in MB: 0.7.0 | Before | After | Objects in thousands: before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| retail | 111 | 66 | 51 | 202 | 51 | 44 | 596 | 504 |
| a control room | 111 | 73 | 63 | 302 | 120 | 92 | 1,529 | 838 |
| a support desk | | 72 | 62 | | 172 | 135 | 2,572 | 1,633 |
| a game | | 41 | 35 | | 86 | 74 | 1,309 | 1,001 |
| freight | | 22 | 21 | | 54 | 46 | 915 | 719 |
| portfolios, with sums over hubs | | 123 | 96 | | 395 | 267 | 3,053 | 1,994 |
| alerts, with paths and windows | | 46 | 40 | | 181 | 132 | 2,568 | 1,403 |
| courses, with rankings through hubs | | 215 | 192 | | 188 | 124 | 2,635 | 1,114 |

In the last three rows, "after" lacks some of the smaller things. In the others it also has that day's changes to routing and plans.

| Step | What it gained by itself |
| --- | --- |
| The shelf, with chains through subqueries and the fixed seek | The control room fell from 123 MB to 98, and retail from 52 to 50. Neither got faster. Retail allocates 51 KB a commit where it had 36, since tasks now open the tables. |
| Chains through hubs | The portfolios' two largest members fell from 50 and 36 KB a view to 16.5. That includes the shelf, which gave similar members up to 12%. |
| Flat conditions on the clock | The courses lost 308,000 entries, each with a node of a tree. They were not timed apart. |
| Fetching incoming edges together | At 20M edges, a game's consoles took 3.3 ms each to open, against 3.4. That is within the noise. |
| Trimming and shared sums | The control room fell from 94 MB to 89 as counted. |

A console's first evaluations took 1.07 ms on retail, against 1.30 before and 1.82 in 0.7.0. On the control room they took 1.55, 1.57 and 1.39.
So they are not much cheaper. On the portfolios, 40% of them went into the index of watches.

The support desk's first hot commit took 342 ms against 279, and the game's 45 against 36. The portfolios' took 234 against 305, and the others stayed.

One node's share of full size showed no gain beyond the noise, in single runs on a busy machine. Retail's workers took 1.30 cores against 1.27,
and the game's engine threads 0.93 against 0.95. No run had a violation.

## What didn't work

| Option | Result |
| --- | --- |
| Fetching the shelves of 16 views together, a level at a time (`943f04a4`) | Retail took 57 µs with it and 51 without, and the control room 69 and 63. An earlier pair gave it 6%. This is its third failure. |
| Keeping the properties of a hub's edges in the hub's copy (`84b22ae2`) | One member of the game opened a quarter sooner, and the heap grew from 406 MB to 462. Copies would reach their limit sooner. |
| Full inlining | The control room took 80 µs against 87. |

Under the parallel collector, with huge pages and short references, the same run took 66 µs. Its pauses rule it out, but it shows what ZGC costs a view.

## Wrong guesses

- **Misses were not most of an advance.** The first touches add up to about a third of a profile. Opening tables from bytes costs about what
  the saved misses did. The rest is spread over a few hundred methods, at 0.5 to 1 µs for each unit of work even where the state is in the cache.
  We think that a third of 0.7.0 takes fewer units, from plans and sharing, or code that is generated for each plan.
- Two runs showed the shelf 20 to 30% slower. Their heap was still growing, and a profile of a later run had up to 12% in the kernel.
  With a fixed heap that is touched first, the difference turned round.
- We forgot that a view with many hubs trades their watches for one on the label. The random tests found that at once.
- A thread now remembers the last edge that it sought. We missed that the planner's samples moved the same walk, so a second read could give null.
  One seed of the random schedules found that, beyond those that run by default. Estimates now have a walk of their own.
- Packed maps kept their keys in UTF-16 order, which did no harm until they were compared in place. Maps compare by code point, so those with
  both a key such as `ｱ` and an emoji sorted wrongly, and a ranking could fail to find its own row. A comparison with 0.7.0 showed it.
