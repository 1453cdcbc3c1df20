# `follows` ignored commits that lacked the field

## Who found it

The tester of what a commit does, a model.

## How it showed

A commit that followed an applied one got `out_of_order` for good, and one that had been given up landed after a later one.

## Cause

A writer's highest decided `seq` was noted only for commits with the field.

## Fix

It is noted for every commit that has a writer.

## Test

`OrderTest.aCommitWithoutAnOrderCountsForThoseWithOne`.

## Cost

It takes effect at feature level 3. Speed was not measured. Each commit with a writer now writes that writer's record, as those of the client libraries always did.
