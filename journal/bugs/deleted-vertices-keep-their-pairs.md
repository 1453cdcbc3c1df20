# Deleted vertices counted towards the limit on pairs

## Who found it
A tester of the last fixes to constraints, a model.

## How it showed
A label with 100 constraints had been on vertices of 100 first labels, one at a time. With no vertex left, the next such commit and a `CREATE CONSTRAINT` got `too_large`, also after a restart.
The bug came with [that limit](many-first-labels-ended-every-voter.md), at feature level 9.

## Cause
`Constraints.pairsOf` counts names in the dictionary, whether they are in use or not.

## Fix
From feature level 10, constraints know only the first labels that have a vertex, which `LiveCarriers` follows. That also mends the limit of 128 indexes, which had the same fault. A new constraint's scan passes over empty first labels too.

Following the vertices that have both labels was rejected. Those aren't counted for a graph's first 1,024 property names, and a large label's index would be built again whenever that count left 0.

## Test
`ManyFirstLabelsTest.aFirstLabelWithNoVertexLeftCountsTowardsNoLimit` shows the refusal at level 9, and its end at level 10.

## Cost
The rules are prepared again whenever such a first label gets its first vertex or loses its last. Speed was not measured.

A tester, a model, later measured it: with 990 constraints, a label that empties and refills got 250 commits a second, against 12,000 on 0.9.1. That is a known issue.
The cure is to prepare again only the rules of the label that changed. It has not been built, since the count of keys depends on when `Triggers` are renewed, and so a slip would change outcomes.

A fixer, a model, then profiled it. Such a commit took 2.2 ms of the writer's time on a busy machine. Making `Triggers` took 56% of that, in two equal halves: once for the new `StepCheck`, and once in the step.
The first could wait until it is used, with no change of outcome. Counting the indexes, listing them and finding each of them again took about another quarter. So no small change comes near 0.9.1, and none was made.
Keeping the rules of a first label that has emptied would be fast, but `Rule.hasKeys` and the count of keys go by the number of homes. That would change outcomes, and a restart would forget those homes.

`staying-up/emptying-label-slows-the-log.js` among the known issues shows that cost.
