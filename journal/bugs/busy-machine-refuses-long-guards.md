# A busy machine made long guards too expensive

## Who found it
The lead of a release, a model, when two cases of the acceptance suite failed at a load of 300.

## How it showed
With a node pinned to one core beside twelve busy loops, a commit with 41 cheap guards got `too_expensive` after 16 s. That outcome is final, though the same commit applies on a quiet machine.
Our first try, with the whole test suite on the starved cores, failed in its setup and showed nothing.

## Cause
The leader gave the views of long guards 3 s to start, and 1 s to follow a change, by the clock.

## Fix
Views may take any time to start while their commit keeps coming. Each has the limits of a member, in steps and memory. The same run now gets `overloaded` once, and then commits.
Views that miss every hold refuse their commit only if one advance has also taken over a million steps. Without any such limit, a client that sends its commit again would hold the log for half of the time, for good.

## Test
`LongGuardsTest.viewsMayTakeAnyTimeToStartWhileTheirCommitKeepsComing` and `cheapViewsThatABusyMachineHoldsUpDoNotRefuseTheCommit`. They replace tests that demanded the refusal, and were not run on the old code.
The acceptance suite's `TenantsTest` now sends a commit again after `overloaded`, as the clients do.

## Cost
Many costly guards in one commit can run for as long as a group of them would, and for 15 s after their client has left. The verdict on views that take over a million steps for a change can still depend on the machine.
