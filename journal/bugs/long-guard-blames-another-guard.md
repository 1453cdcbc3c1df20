# A failure of long guards named the first guard

## Who found it

The tester of pending commits in 0.9.0, a model.

## How it showed

A commit had a cheap guard that held, and then a very costly one. It got `too_expensive` with the `index` of the cheap one.

## Cause

The views of a commit's guards are one group, which runs out of time or fails as a whole. That failure took the place of the first guard by query.

## Fix

The leader gives such a refusal no `index`, unless the commit has only one guard by query. The log already holds the leader's index, so this needs no feature level. Moving the failure to a later guard was rejected, since that would say that the earlier ones hold, and one of them may be a permission.

## Test

`LongGuardsTest.viewsThatFailTogetherBlameAGuardOnlyIfThereIsNoOther` was seen to fail first.

## Cost

None.
