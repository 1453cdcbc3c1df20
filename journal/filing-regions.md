# Filing regions with fewer cache misses

In full-size profiles, routing was 39% of the help desk's engine and 41% of the arena's. Three fifths of that was searching the regions of crowded keys.
We had expected the cost to be in keys that nobody watches. Probing the index for all keys was only 3.5%.

## The causes

- A busy queue has the watches of hundreds of saved filters, on over a hundred properties. Each pair of properties had a grid with a few boxes. Opening one took about eight cache misses in a row, and it read both
  properties before looking at any box's mask. A grid was opened if any of its boxes might care.
- The arena's boxes are all in one plane, but ranks are denser near zero, so five sizes of box made 35 scales. A move looked up a cell at each scale twice, and went through the same cells for its start and its end.

## What we built

- The boxes of all planes with up to 32 are in one packed list. It starts with a mask and the needed properties of each, so a box that doesn't care costs 16 bytes read in order.
- A region's flat tests fail without a read if the vertex lacks their property.
- Each scale keeps the bounds of its boxes, which leaves 3 or 4 of the 35. A cell that holds both ends of a move is searched once. The keys are listed first, so that their loads overlap.
- A plane is found by a hash when a watch comes or goes, where all grids were compared in turn. We did not time that.

## Figures

These are from [the program that plays one node](crowded-cores.md#how-we-measured). The machine's speed varied twofold between runs, so time is given as a multiple of the time to apply the same commits, from profiles.
Each cell is one run, but for the arena's first, which is two. The arena had only its members with boxes.

| | Boxes looked at, a commit | Searching, help desk | Searching, arena |
| --- | --- | ---: | ---: |
| before | 61 and 65 | 1.85 | 0.40, 0.42 |
| one list, bounds for scales, one search of a cell | 17 and 6 | 1.02 | |
| the list's open boxes are fetched together | the same | 0.83 | 0.37 |
| a move's keys are listed in one pass | the same | | 0.31 |

The help desk's first row ran on one thread and its others on the node's threads, which favours the first. Its routing fell from 2.8 times applying to about 1.6.
The count before includes boxes that their masks turned away, and the count after doesn't.

We expected a tenth as many boxes to make the arena's search far cheaper. It was hardly cheaper until the look-ups overlapped, since boxes that lie side by side cost little.
A quarter of what is left there is reading the vertex before and after, which the sieves need anyway.

## Not built

| Idea | Why not |
| --- | --- |
| Reading a property once if the event's mask doesn't name it | A merged batch may split one vertex's change into two events, and neither would then see its old place |
| A filter of watched keys before the index | It would still be one cache miss for each event, and could save 2% at most |

## Wakes that change nothing

**These were not cut,** though [some became much cheaper](useless-leeway.md). With row views, on one node of the rig:

| Member | Advances a commit | In vain | Share of the engine | What it would take |
| --- | ---: | ---: | ---: | --- |
| `over_capacity` | 0.23 | 100% | 7% | a vertex's exact degree as a value that a lookup can test, and a relay from an edge to its near end |
| `watchlist`, a `min()` for each group | 0.13 | 100% | 7% | a bound for each group in the sieve, as a ranking has one for all rows |

A sieve can't serve either as they are planned, since the view keeps the count or the values, and a change that was held back would leave those wrong.
Putting off wakes that are nearly always in vain gains nothing: each cut of any of the view's 60 groups needs it current, and those come more often than its changes.
