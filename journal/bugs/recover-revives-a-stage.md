# A recovery brought back a stage that had ended

## Who found it

The tester of the core, a model, saw it in the code. It was then reproduced on 0.5.0.

## How it showed

A voter that held a stage's first part became a replica, and a cluster was later recovered from its folder. The stage's last part, sent again, applied
the first part a second time, over a later commit.

## Cause

Held parts come from a voter's checkpoint or log, and no block says that a stage has ended. So they stayed for as long as the graph replayed blocks.

## Fix

Replaying a block drops all held stages. A later part then gets `expired`, as after a recovery from any other replica. Voters replay no blocks, so no logged commit changes.

## Test

`StagedTest.aFormerVoterThatReplaysBlocksForgetsItsStages`.

## Cost

None. No format changes.
