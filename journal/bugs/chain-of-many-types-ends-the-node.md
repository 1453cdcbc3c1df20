# A chain of many edge types ran a node out of heap

## Who found it
The tester of staying up under load, a model.

## How it showed
One query that follows up to 30 edges of any of 30,000 types ended a node with 256 MiB of heap while it was planned.

## Cause
Each hop had its own names of all the types, two sets of them, and two lines of the plan's text that listed them. The names and sets counted neither as work nor as memory.

## Fix
`Draft.edges` makes them once for a pattern's hop, and counts them as work of planning and as the plan's memory. The plan's text lists many types only once.

Two leads from reading the code were fixed with it. A watched view's planning now stops once the view is dropped, as a read's did. And a query that is refused
when it is planned again no longer ends the review of all later plans, each second anew: its views keep their plan.

## Test
`HiddenWorkTest.aChainKeepsItsTypesOnceAndCountsThem` and `aQueryThatCannotBePlannedAgainDoesNotEndTheReviewOfOthers` failed before. No test shows that the planning of a dropped view stops.

## Cost and what is left
Each slice of an advance binds a scoped value, which was not timed.
