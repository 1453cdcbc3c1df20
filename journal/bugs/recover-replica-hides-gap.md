# `recover` hid a gap in a replica's files, and deleted those after it

## Who found it

The tester of the operator's commands, a model.

## How it showed

With one of three files of blocks gone, it kept 200 of 600 commits, said nothing, and deleted the third file.

## Cause

It used a replica's own replay, which counted on the feed to make up for anything.

## Fix

The replay deletes nothing, at a start either, and reports the gap. A file `reached` shows the loss of the newest segment too. If anything
is left out, `recover` first links the old files into `before-recovery-1`.

## Test

`RecoveryTest.aMissingSegmentIsNamedAndTheOthersAreKept`, and `aDamagedBlockIsNamedUnlessAnotherSegmentMakesUpForIt`.

## Cost

A new file, which older releases ignore. The kept files take disk space until the operator deletes them.
