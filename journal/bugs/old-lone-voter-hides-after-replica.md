# Running as a replica hid that an old lone voter was outgrown

## Who found it

The model that mended the fixes to replication, by reading a tester's find.

## How it showed

A machine was put back to when it was the only voter, ran as a replica, and was started with its first `--voters`. It led at a higher epoch than the cluster's, so a client had a commit acknowledged there and saw revisions go back.

## Cause

As a replica it stored the cluster's epoch beside its old log. The lower epoch had been the only sign that the log was outgrown.

## Fix

A folder with the mark of a former voter doesn't start as the only voter. With a longer list, the restart rules make it hear the others. `recover` removes the mark. At first any start with a longer list removed it too, and a tester of this fix, a model, got past it so. It now goes only once the node is ready as a voter, which is checked every 5 s.

## Test

`FormerVoterTest.aFormerVoterThatHasRunAsAReplicaNeverLeadsAlone`

## Cost

None. A folder that ran as a replica only under 0.4.0 has no mark.
