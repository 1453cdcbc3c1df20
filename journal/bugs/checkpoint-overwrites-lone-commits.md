# A checkpoint destroyed the commits of a voter that had led alone

## Who found it
The tester of suspected losses, a model.

## How it showed
The leader's checkpoint replaced the voter's history with nothing set aside. If the checkpoint was of an earlier term, the voter fetched it
ten times a second for good.

## Cause
Only appends were compared with what the voter had applied, and only with what it had applied since it started.

## Fix
An offer of a checkpoint is compared too. A voter whose log has named only itself since it started sets its data aside on any offer, since
nothing can show that the checkpoint holds its commits. The witness extends both comparisons to entries of earlier runs.

## Test
`testing/spec/minority.pml` with `OVERWRITES_LONE_LOG`, `LoneVoterTest.noCheckpointReplacesItsLog`, and
`AppliedStateTest.whatItAppliedBeforeARestartCountsToo`.

## Cost
None that is known. Not measured.
