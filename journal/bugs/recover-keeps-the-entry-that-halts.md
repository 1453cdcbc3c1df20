# `recover` founded a cluster that could not start

## Who found it

The tester of a fix, a model.

## How it showed

An entry ran a voter out of memory and was set aside. `recover`, run with more memory, applied it with no word and deleted the old files.
The voter then halted on the new checkpoint, with no entry left to set aside. No release had this fault.

## Cause

The fix for [a mark that others had refused](recover-obeys-a-refused-mark.md) took an entry that applies in `recover` for one that applies in a voter.

## Fix

`recover` still keeps the entry, since it may have been acknowledged. It now says so and keeps the old files, and `--without-set-aside` stops before the entry.

## Test

`UnfoundedSetAsideTest.aRecoveryThatKeepsThemSaysSoAndCanBeDoneAgainWithoutThem`.

## Cost

The old files take disk space until the operator deletes them. Speed was not measured.
