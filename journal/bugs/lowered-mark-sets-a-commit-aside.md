# `set-aside` believed a lowered mark

## Who found it
The tester of the operator's tools, a model. [An earlier fix](zeroed-mark-sets-commits-aside.md) had left it open.

## How it showed
An only voter was killed. The index in `raft/applied` was lowered by one, and the newer slot of `raft/witness` was zeroed. `set-aside` then dropped an acknowledged commit with no `--accept-loss`.

## Cause
That index had no check of its own, and a witness with one slot left is an entry behind.

## Fix
The index is followed by its complement, which earlier releases pass over. If that is missing or doesn't match, the index counts only while both slots of the witness can be read.
So the folder of an earlier release is covered too, and keeps its proof if it is intact. So does that of a voter that was killed between the two stores.

## Test
`UnfoundedSetAsideTest.aLoweredMarkIsNoProofThoughTheWitnessIsDamagedToo`.

## Cost
Each entry takes one more store to mapped memory. A killed voter of 0.3.0, which has no witness, needs `--accept-loss`.
