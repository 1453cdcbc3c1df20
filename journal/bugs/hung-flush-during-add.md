# A leader whose flushes hung kept the lead while it added a voter

## Who found it

The tester of the operator's tools, a model.

## How it showed

A newcomer copied the graph over a slow link, and the leader's flushes hung. The leader said ten times a second that another would lead, and
stayed. Once its log's memory was full, every commit got `overloaded` until the newcomer had caught up.

## Cause

The leader only tried to hand over, which JRaft refuses during a change of voters.

## Fix

It resigns, as it does for a slow link: if nobody has taken over in 400 ms, it falls silent, and the others elect one of themselves.

## Test

`VoterChangeTest.aLeaderWhoseDiskStallsWhileItAddsAVoterGivesUpTheLead`.

## Cost

That `voters add` fails, and has to be run again. Speed was not measured.
