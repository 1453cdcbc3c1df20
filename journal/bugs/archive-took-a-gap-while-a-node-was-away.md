# The archive took a gap while the node with the commits was away for a moment

## Who found it
A tester of the clients and the operator's tools, a model.

## How it showed
A restarted replica said `compacted`, and the voter was out of reach for 2 s. The archive printed `GAP` at once.

## Cause
One `compacted` counted as final, whatever the silent nodes held.

## Fix
The archive takes its new backup and follows the cluster at once, but asks for the missing commits for up to 30 s while a node gives no verdict.

## Test
`ArchiveTest.aNodeThatIsAwayForAMomentLeavesNoGap`.

## Cost
With a dead node among those named, a real gap is reported 30 s later. A node that is away for longer still leaves a gap.
