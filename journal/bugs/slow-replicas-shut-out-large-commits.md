# Two slow replicas got all large commits refused

## Who found it

The tester of durability and consensus in 0.9.0, a model.

## How it showed

Two replicas each passed on a commit of 11 MB at 1 Mbit/s. For as long as that took, the idle leader refused every commit of over 1 MiB. Release 0.7.0 did not.

## Cause

A long message reserved its whole length at its first byte, for any time.

## Fix

A long commit that lacks room closes the links whose messages have been arriving for 2 s, at a pace that needs over 10 s in all. Their senders give them up after 10 s anyway. A plain limit of 10 s was rejected, since resends would then hold the room nearly all the time.

## Test

`LinkRoomTest.aLongCommitThatCannotArriveInTimeGivesUpItsRoom` was seen to fail first. `aLongCommitThatWillArriveInTimeKeepsItsRoom` checks the other side.

## Cost

The slow node has to dial again, and its open commits get `unknown_outcome`.
