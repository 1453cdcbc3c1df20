# A replica stayed with a voter that had lost the leader

## Who found it
The tester of replication and storage, a model.

## How it showed
After a long partition had healed, the replica stayed unready for as long as the removed voter ran.

## Cause
Only a replica with no parent asks for a copy, and its parent still answered.

## Fix
A replica drops its parent if it has had no word from a leader for 3 s and another node says that it is too far behind.

## Test
`LivenessTest.aReplicaLeavesAVoterThatHasLostTheLeaderEvenIfItMustCopyTheGraph`.

## Cost
None that is known.
