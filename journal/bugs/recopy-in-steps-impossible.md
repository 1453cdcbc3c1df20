# A new copy in steps failed on a large graph

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

`--recopy --in-steps` failed with the advice to run `--recopy --in-steps`.

## Cause

A step's deletes could remove more edges or bytes than a commit may.

## Fix

A step that is too large goes again in halves. A single vertex that is too large waits until the other deletes have taken its edges.

## Test

`FollowLargeTest.deletesThatRemoveTooMuchTogetherGoInSmallerCommits`.

## Cost

The refused attempts. Not measured.
