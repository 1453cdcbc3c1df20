# A returning voter spent another's stop token

## Who found it
The tester of replication and storage, a model.

## How it showed
Of five voters, two were down and a third was restarted cleanly. One of the two came back just then and asked for a barrier, and four running voters
then waited for the fifth.

## Cause
A barrier did not say whom it was for, so a holder spent every token on it.

## Fix
From feature level 4, a barrier names the voter that asked for it, and spends only that voter's token. Below that level an earlier voter might hold
the token, and it knows a barrier only by its length. A checkpoint still spends every token, since it may stand for any barrier.

In the Spin model, an entry that spends no token may now admit every voter but the token's owner.

## Test
`HeldTokensTest.anotherVotersBarrierLeavesIt` and `AdmissionTest.aBarrierNamesItsAskerOnceEveryVoterKnowsThatForm`.

## Cost
A new form of log entry, at level 4.
