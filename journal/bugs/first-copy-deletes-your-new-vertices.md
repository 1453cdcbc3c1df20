# A first copy deleted a client's new vertices

## Who found it
The tester of the connectors and tools, a model.

## How it showed
A client put a vertex under a mapped label while the follower waited for its slot. The copy deleted it.

## Cause
The copy checked that its labels were unused, made the slot, and then deleted all under them.

## Fix
Without `--recopy` it deletes only under the labels that an earlier copy may have written.
A second refusal was rejected: a copy in steps has claimed its labels by then, so its next start would delete the vertices anyway. That stays so for any copy in steps that starts again, since nothing tells its leftovers from a client's vertices.

## Test
`FollowEdgesTest.aFirstCopyKeepsTheVerticesThatCameWhileItWaited`.

## Cost
None.
