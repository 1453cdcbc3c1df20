# One console ran a node out of heap

## Who found it

The tester of tokens and tenants, a model.

## How it showed

It sent 4,000 named writes with an unused parameter of 57 KB, or modifies with long `drop` lists behind a group that waited.

## Cause

A waiting commit was counted by its encoded bytes, but its encoder kept the decoded call and guards. A modify was weighed by `set` alone, and members' names were not weighed at all.

## Fix

A finished encoder keeps only its bytes, and one bit for each guard. `drop` and members' names are weighed.

## Test

`CommitEncoderTest`, and `IsolationTest.waitingModifiesCountWithTheNamesThatTheyDrop`.

## Cost

A node has room for slightly fewer groups, since their members' names now count.
