# A short query took a node's planning threads for good

## Who found it
The tester of the rewriter, a model. We found the second cause by nesting 41 forms of expression as deeply as the limits allow, and timing each.

## How it showed
A query with 45 levels of `CASE WHEN ... IS NOT NULL THEN n END.id` got no answer, and kept its thread after its client had left. Eight copies stopped all reads and new groups.
Sixteen levels of `EXISTS` with a permission in each took 3 s to plan.

## Cause
`Facts` worked out the owner of each `.id` twice, and no limit counted the rewriter's work.
A barrier repeats some of its clause's conditions, so hashing or comparing a tree went through each such subquery up to three times for each level.

## Fix
`Facts` works the owner out once. A clause's hash leaves its barrier out, and barriers are compared by the positions of their conditions.
`PlanningWork` counts the rewriter's and the planner's walks of the tree, refuses the query at 100,000,000 steps, and stops once the request has ended.
A hash is not counted by itself, but is now linear in the size of its tree. Parsing can't be stopped either, and is bounded by the limits on the text.

## Test
`PlannerTest.aDeeplyNestedQueryIsPlanned`, `rewritingAndPlanningStopOnceNobodyWantsThem` and `allThePlansOfAQueryShareALimit`.

## Cost
Counting adds to the time of planning. Not measured.

## Wrong guesses
Our first search for other doublings found none. Its queries had claims but no parameter, and so no barrier.
