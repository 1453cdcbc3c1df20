# A newcomer that held nothing could count as caught up

## Who found it

The fixer of replication, a model, when a test failed once on a busy machine.

## How it showed

`VoterChangeTest.aNewcomerThatAnswersButHoldsNothingGetsNoVote` saw the change of voters logged. It then passed 21 times.

## Cause

By reading, and not reproduced: a newcomer may lack as many entries as the log has grown by lately. If a tick sees a new cluster's log while it is still empty, that is the whole log.

## Fix

The margin never takes in a log's first entry.

## Test

That test. It fails without the fix only if a tick comes before the first entry, which no test forces.

## Cost

None.
