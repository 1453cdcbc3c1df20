# A voter that had just been added back did not take its vote back

## Who found it

A tester of the fixes to replication, a model.

## How it showed

It was restarted within 5 s, with a list that lacked it, while there was no leader. It stayed a replica, and two running voters of three made no progress.

## Cause

The mark of a former voter was cleared by a timer that runs every 5 s.

## Fix

A voter looks every 20 ms until it first serves, and once more when it is told to stop. The condition for clearing the mark is the same.
A voter that is killed within those 20 ms keeps the mark, and its status gives the list to start it with.

## Test

`FormerVoterTest.aVoterThatWasAddedBackKeepsItsVoteThoughItStopsAtOnce`.

## Cost

A short timer until a voter is first ready. Speed was not measured.
