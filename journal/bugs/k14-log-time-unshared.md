# Some work in the log had no share of its time

## Who found it

The tester of staying up under stress, a model. It was a known issue before.

## How it showed

One client held all commits for 5 to 45 s: with tiny commits that each read a text of 15 MB, with guards that each searched a hub, or with the first lookup by property after a restart.

## Cause

A text was decoded before its cost was known. Searches shared the large burst that refused deletes have, and a search that had to wait was still counted to its end. A restarted voter built an index inside the first commit that used it.

## Fix

A stored value's length now shows that it cannot be paid for, before it is copied or decoded. Searches have a share of their own with a twentieth of the burst, and counting stops once a search must wait. A voter builds the indexes of the log's queries when it loads a checkpoint.

## Test

`QueryMemoryTest.aTextThatCannotBePaidForIsNotDecoded`, `RefusedWorkTest.searchesThatHoldGetOnlyAShortBurstAlsoAfterARestart` and `QueriesTest.aVoterThatHasLoadedTheGraphBuildsTheIndexesOfItsQueries`.

## Cost

The first two take effect at feature level 3, whose checkpoints have one more register. A voter's start takes longer by the time to build those indexes. One build over 6 million vertices took about 7 s on a busy machine.
