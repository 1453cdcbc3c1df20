# A replica that copied again and again filled its disk

## Who found it

A model that checked the tests, by reading. The tester of the operator's tools, also a model, reproduced it.

## How it showed

A replica stalled as each copy arrived. It kept six of them, and then exited at every start.

## Cause

A copy was spare only once the leader had confirmed it, which needs the replica to catch up.

## Fix

[The digests that come with the next copy](vouched-folder-was-the-last-copy.md) prove that it holds the one before, whether or not the replica has caught up.

## Test

`ComparedFoldersTest.aCopyProvesThatItHoldsTheFilesThatItReplaces` and `testing/old-disks/kept/copy-after-copy.js`.

## Cost

See that fix.
