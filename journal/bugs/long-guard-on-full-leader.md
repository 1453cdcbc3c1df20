# No long guard was decided on a leader that consoles had filled

## Who found it
The tester of the cluster under faults, a model.

## How it showed
With `--max-groups` reached on the leader, every commit with a long guard got `overloaded`, through any node.

## Cause
The leader watches such guards as a group, and refused that group as it would a console's.

## Fix
The guards' groups, of which there are at most 64, pass the limits on new groups. Their views may use the quarter past the memory limit that running views may.

## Test
`FullNodeTest.guardsAreWatchedThoughConsolesFillTheNode`.

## Cost
A leader may have up to 64 groups more than `--max-groups`.
