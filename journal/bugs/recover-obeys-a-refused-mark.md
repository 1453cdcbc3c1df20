# `recover` dropped an acknowledged commit on one voter's word

## Who found it

The tester of a fix, a model.

## How it showed

A follower agreed to set an entry aside, and the leader refused, having acknowledged it. After the other disks were lost, `recover` on the
follower stopped before that entry, and no command could take the agreement back.

## Cause

`recover` obeyed a mark that means nothing until every voter has one.

## Fix

It applies the marked entries like any others. If one of them fails, it builds the graph again, stops before that one, and says so. So the
mark only permits leaving out an entry that can't be applied.

## Test

`UnfoundedSetAsideTest.aRecoveryKeepsEntriesThatWereSetAsideButApply`. `SetAsideTest.aRecoveryStopsBeforeTheEntryAndSaysSo` covers an entry
that fails.

## Cost

With a failing entry, the log is replayed twice (not measured). An entry whose apply never ends would hold `recover` up too.
