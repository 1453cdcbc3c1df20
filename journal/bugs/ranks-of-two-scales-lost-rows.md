# Pages that were sorted by a text lost rows

## Who found it
The testers of the planner's shortcuts and of policies on reads, both models, by reading the code of 0.11.1.

## How it showed
Reads and pushes had the wrong first rows, in two cases. One was a union, or an `OR` of rights, whose first branch walked an index and whose second left a hub.
The other was a falling order under a policy with a list of readers, where some rows had no text and others had over 256 readers.

## Cause
A view may rank texts around an origin, and such ranks can't be compared with plain ones. A hub's copy has plain ranks, and was handed the view's bound as it was.
And each caller that offered an origin had to know that nothing had been ranked yet. A walk through several groups asked that once, and ranked a group's texts before it offered one.

## Fix
A shortlist now gets its ranks only from `Cutoff`, which ignores any origin once it has ranked a text. A hub gets its limit only through the screen's region, which is in plain ranks.
[Ranks around an origin](../ranks-around-an-origin.md) has the options, and the list of places that compare ranks.

## Test
`NeighboursTest.rankingsByTextsWithALongCommonStart` and `queriesUnderPolicies`.

## Cost
Where texts share their first seven bytes, the later branch now goes through all of its hub's edges. So does a walk whose first text comes from an inexact group. Both used to stop early, and wrongly.
