# One console filled the table of outcomes for all tenants

## Who found it

The tester of tokens and tenants, a model.

## How it showed

A console saved a draft of 15 KB in a loop, by a write that returned it. Other tenants' named writes got `overloaded` on every node, for 40 s at a stretch.

## Cause

The log keeps what commits returned for a minute, in one table, and did not know whose a commit was.

## Fix

From feature level 4, a console's commit carries a hash of its subject after its envelope. It is outside the hash that a retry must match.
`SubjectShares` counts each subject's bytes in this period of 65 s and the last, and a subject waits while that is more than twice the free room. A retry is looked up first.

Pacing at the node that takes the commit was the first idea. It fails because a replica knows neither the limit nor what is free, and because a subject would have one share for each node.
A count for every subject would grow without bound, and counts in hashed buckets would shut out whoever shares a bucket with a greedy subject.
So `SubjectTally` keeps the 256 largest by the method of Misra and Gries, which can count too little and never too much.

## Test

`SubjectSharesTest.itLeavesRoomForOthersOutcomesAndItsOwnAreStillRecalled`, and `CommitEncoderTest.onlyAConsolesCommitNamesItsSubjectAndOnlyFromLevelFour`.

## Cost

A console's commit is 8 bytes longer, and a voter's checkpoint has a new register of at most 21 KB. A subject alone can keep up half the rate that would fill the table.
Past its share, all its commits with a `writer` wait, for up to 130 s. Below level 4 there is no share. Speed was not measured.
