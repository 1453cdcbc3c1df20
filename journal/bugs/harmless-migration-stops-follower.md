# Harmless migrations stopped the follower

## Who found it

The tester of a fix to the follower, a model.

## How it showed

While the follower was down, two enum values were added and an older transaction used one. Or one migration dropped a column's expression and altered a later column. The follower stopped with a false message, where 0.4.0 went on.

## Cause

Two earlier fixes stopped on a guess: one from transactions' numbers, and one that a plain column had always been plain.

## Fix

The order of columns rules out only what is impossible, and transactions' numbers are no longer compared. In both cases [the rows decide](migration-undone-still-unseen.md).

## Test

`FollowSchemaTest`: `theOrderInWhichTransactionsBeganSaysNothingAboutAnEnum` and `aColumnThatIsNoLongerGeneratedIsHarmless`.

## Cost

That of the comparison.
