# A leader with a slow disk took a lagging voter for caught up

## Who found it

A test of the unreleased 0.10.0, which failed once on an overloaded machine. A model traced it.

## How it showed

The leader removed a voter while one that stayed lacked committed entries. Raft's joint configuration still kept those, and no loss was seen.

## Cause

It compared the voters with what its own disk had flushed, though its followers may have committed more.

## Fix

`ChangeChecks` takes the end of the log from JRaft's memory.

## Test

`VoterChangeTest.aLeaderWhoseDiskIsSlowTakesNoLaggingVoterForCaughtUp`.

## Cost

None.
