# A cut value stayed cut after its row fitted again

## Who found it

The tester of the follower's fixes, a model.

## How it showed

A text of 10 MB was cut when another of 9 MB joined it, and stayed so after that was removed.

## Cause

The cut depended on the rest of the row, and PostgreSQL does not send an unchanged large value again.

## Fix

Only a value that is too large by itself is cut.

## Test

`FollowTest.onlyAValueThatFitsNoVertexIsShortened`

## Cost

A row whose values only add up to over 16 MiB stops the follower, as in 0.5.0.
