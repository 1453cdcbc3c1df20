# 500 small commits a second to a new hub killed a node

## Who found it
The tester of the live engine, a model.

## How it showed
A quarter of 200,000 loads moved to one bay, whose counter was then written 500 times a second. A node with one small view died within seconds, also with a heap of 4 GiB.

## Cause
Each write was reported along 50,000 edges, and each batch was larger than the last. The timer that would have planned the view again waited for the routing.

## Fix
A batch whose relays walk too far is routed again, merged, so the hub is walked once for all its writes. Turns stay short, and the timer then replaces the plan.

## Test
`FloodTest.aVertexThatHasBecomeAHubIsNotWalkedForEachWrite`.

## Cost
The work before the merge is wasted. With a hub of 1.5 million edges and 1,000 writes a second, an unrelated console waited at most 0.3 s, in one run on a busy machine.
