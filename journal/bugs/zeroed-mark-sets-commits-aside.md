# `set-aside` took a damaged mark for proof

## Who found it

The tester of the operator's tools, a model, by reading. Its fixer showed it on real processes.

## How it showed

An only voter was killed, and the index in the second sector of `raft/applied` was zeroed. `set-aside --entry 15` then agreed with no
`--accept-loss`, and 9 of 20 acknowledged commits were gone.

## Cause

While a voter runs, that index is raised by one store to mapped memory, and has no checksum. It was believed whatever it said.

## Fix

The mark is unknown if it is below the entry in `raft/witness`, which has a checksum and is written before any answer, or if it is not
positive. A checksum of its own would have changed a format that earlier releases must still read and write.

What is left needs two files damaged at once: the index lowered but not to zero, and the witness's newer slot unreadable.

## Test

`AppliedMarkTest.aRaisedMarkThatReadsAsZeroIsUnknown` and `UnfoundedSetAsideTest.aMarkBelowWhatTheWitnessSawIsNoProof`.

## Cost

A voter with such damage needs `--accept-loss`. No format changed, and commits do no more work.
