# A bad sector still stops a voter whose `--voters` is outdated

## Who found it

A tester of the fix for small files, a model.

## How it showed

A cluster had grown from one voter to three. With its first list, a voter exited at every start on an unreadable `raft/vote`.

## Cause

`UnreadableFiles` asks only those in the list, since the log is not open yet.

## Fix

Once it has found such a file, the voter also asks those that its checkpoint and its log name, and those that any answer names. The answers alone would not do, since everyone on the list may be gone.

## Test

`UnreadableFilesTest.soDoVotersThatOnlyItsLogNames`.

## Cost

Such a start reads the log twice.
