# A restarted replica that differed copied over its own history

## Who found it

The tester of the operator's tools, a model.

## How it showed

An only voter was put back to an older disk. Its replica had the last copy of 50 acknowledged commits, and had been restarted too. It took a copy of the graph over its files, with no warning and no `set-aside-1`.

## Cause

A replica set its files aside only if a parent had accepted it since it last loaded them.

## Fix

It does so whenever a node says that its history differs, unless its graph is empty. A replica that is so far behind that no node can compare still just takes a copy, since it can't be told from one that was merely down.

## Test

`FeedTest.aDiskWithAnotherHistoryIsNeverServedAndIsSetAside`. It replaces a test that asked for the copy over the files.

## Cost

Such a replica keeps a second set of files until they are deleted.

## What is left

A parent can check a replica's digest only at a revision that its ring of recent blocks still reaches. No node keeps older digests, and a
digest says nothing of the ones before it. Setting the files aside at every copy would double the disk of each replica that was merely down.
That was the limit until a replica [kept its old files at every copy](clock-put-back-hides-a-lost-history.md).
