# A leader's own barriers spent stop tokens

## Who found it
The tester of changes of voters, a model.

## How it showed
Two of five voters were down, and a standby was copying the graph. A third voter was restarted cleanly, and waited for the two.

## Cause
The leader logs ten barriers a second while a newcomer catches up. They named nobody, and a holder took such a barrier as able to admit anyone.

## Fix
The leader's own barriers have the form of a named one with an empty name, so holders of earlier releases keep their tokens too.

## Test
`HeldTokensTest.aLeadersOwnBarrierLeavesIt`.

## Cost
One byte a barrier.
