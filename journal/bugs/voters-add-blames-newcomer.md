# `voters add` blamed the newcomer when the leader had resigned

## Who found it

A model, as a lead. A unit test then showed it.

## How it showed

A leader whose disk stalled during an add answered that the newcomer must be running on an empty folder.

## Cause

JRaft reports that the newcomer failed to catch up, whichever side stopped.

## Fix

The leader checks that it still leads in the same term, and otherwise says that it lost the lead.

## Test

`VoterChangeTest.aLeaderWhoseDiskStallsWhileItAddsAVoterGivesUpTheLead` now checks the message too, and failed on it without the fix.

## Cost

None.
