# A ranked search lost rows when a sort key was missing

## Who found it
A tester, a model, before its release. Random groups on a running node were compared with the same queries on 0.8.0.

## How it showed
`WHERE search(p.name, $typed) ... ORDER BY p.street LIMIT 5` left out some of its first rows, or ended with `internal`.
It took a wide search, whose matches lay thousands of entries into the order, and whose first match had no string as its key.

## Cause
Strings are ranked around an origin, which must be set before any is ranked. A search that walks far into an order takes a few matches out of turn, and only the first of those offered an origin.
If that one had no string, the next were ranked without an origin, and the later ones with it. The two kinds of rank can't be compared.

## Fix
Every match that the walk gives offers an origin.

## Test
`TextSearchTest.matchesThatLieFarIntoTheOrderAreAllRankedAlike`.
