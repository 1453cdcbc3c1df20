# A `CREATE CONSTRAINT` that was refused for good applied later

## Who found it
The tester who checked a record under faults, a model.

## How it showed
It got `graph_full` with a revision. Once there was room, its resend committed. So did an attempt that a paused node had held, after the client had reported the failure.

## Cause
The commits that build the index and start the trial have no retry key, so the log doesn't remember their refusal. But the node passed on its revision, which tells a client that the outcome is final.

## Fix
The refusal goes out with no revision, so it speaks only for its own attempt. After an attempt in doubt, both clients then report `unknown_outcome`.

## Test
`FullGraphTest.theRefusalOfAConstraintsIndexSpeaksOnlyForItsAttempt`.

## Cost
None.
