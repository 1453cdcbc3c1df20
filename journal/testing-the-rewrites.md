# Testing the rewrites

A fresh read shares the rewriter with a live view, so neither can check the other. A tester who had written none of it read each
rule for the condition that it forgot, and compared a node with one of release 0.7.0 that got the same commits.

## What ran

Each query was read and watched while 650 vertices changed. The graph had four hubs, parallel edges, second labels that came halfway,
nulls, 1 beside 1.0, NaN, and values of every type. Rows, their order and the texts of errors had to be the same.

| Queries | Rewritten | Reads and pushes compared | Differed |
| --- | ---: | ---: | ---: |
| 119 written by hand, one for each suspicion | 64 | 689 and 684 | 5 |
| 1,260 drawn at random, of up to six clauses, after the fix | 930 | 5,036 and 5,036 | 0 |

About half of the random answers were empty. The hand-written queries also covered bounded paths, semi-joins from either side, and the
indexes of list elements, of strings in one case and of edge properties. None of the queries had a permission.

## What it found

- [An empty list was taken to hold its pattern's rows](bugs/empty-list-taken-for-its-pattern.md). That was all five differences.
- [A maximum walked past other tenants' rows](bugs/maximum-walks-hidden-rows.md), by reading and by its plan.

## Wrong guesses

These all held: `n IN list` over values that are no vertices, empty and very long names in `n[$name]` and `$label IN labels(n)`, a label
from a parameter that later becomes a second one, an `OR` split over an unbounded chain, `max()` over 1 and 1.0, the order of an unwound
distinct list, and a path from an `OPTIONAL MATCH` that is tested for null. A stored list can't hold a null, which `IN` over a
collected list relies on.

## Seed 17 of TenantsTest

With `-Dseeds=18`, two tests fail at the last seed, and they fail alike in 0.7.0.

- A view ends as too expensive in one world only. It does so in `HubWalk.open`, which charges 2,048 steps for each slice in which it waits
  for the copy of a hub. The same query passes in a fresh world, so the outcome depends on the queries before it.
- A read takes 14 steps in one world and 4,114 in the other. It looked like a regular expression that ran on a hidden note. But in fresh
  worlds a shorter form of it takes 9 steps the first time and 4,105 the second, whatever the notes hold. That fits two such waits, but was not traced.

The waits are left as they are, and `docs/names.md` now names them. Whether hidden values can lengthen one was not measured.
