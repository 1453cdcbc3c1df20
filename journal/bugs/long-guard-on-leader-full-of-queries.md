# No long guard was decided on a leader that consoles' queries had filled

## Who found it
The tester of a fix, a model.

## How it showed
About 2,950 groups of 12 queries filled the room for requests on a leader with a heap of 256 MiB. Every commit with a long guard then got `overloaded`.

## Cause
The fix of [long-guard-on-full-leader](long-guard-on-full-leader.md) exempted guards from the limits on groups and on views, but not from that on queries and parameters.

## Fix
Guards may go a quarter past that limit, where clients cannot.

## Test
`FullNodeTest.guardsAreWatchedThoughConsolesFillTheNode`.

## Cost
A leader's requests may take a quarter more memory.
