# A stage outlived its minute on a quiet cluster

## Who found it

The tester of what a commit does, a model. The tester of the cluster under faults found it too.

## How it showed

A last part that came 80 s after the one before applied the whole stage.

## Cause

Stages expired by the age of the table of outcomes, which grows by at most a second an entry while it holds any.

## Fix

Stages also count the time that this age leaves out.

## Test

`StagedTest.aStageExpiresOnAQuietClusterToo`.

## Cost

It takes effect at feature level 3. Speed was not measured. A pause of the whole cluster now uses up a stage's minute too, unless the leader changes.
