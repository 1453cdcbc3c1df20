# `set-aside` dropped a commit that two disks of three held

## Who found it

The tester of suspected losses, a model.

## How it showed

The leader acknowledged a commit that its followers had not applied, and then lost its disk. The followers set the entry aside, and the
cluster came up without it.

## Cause

Each voter proved only that it had not applied the entry itself. The emptied voter refused, but had no entry to give back.

## Fix

The command only leaves a mark. A voter that starts with one asks all the others, and cuts its log only if each has the same mark.
`--accept-loss` is the way out where a voter has no proof. [The reasons](../set-aside.md).

## Test

`SetAsideTest.theEntryStaysIfAVoterCannotProveThatItNeverAppliedIt`.

## Cost

A new file, `raft/set-aside`, and a new message, so every voter must run this release for an entry to go. A voter that drops an entry loads
its checkpoint twice. A voter with no proof now keeps the entry in.
