# A follower that was started with `--recopy` copied again by itself

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
After its job was abandoned, or a sweep took its vertex, it copied anew. That deleted the user's edges, and published a new column of passwords.

## Cause
The option held for the life of the process, and a missing bookmark always led to a copy.

## Fix
The option is spent by one copy. A process that has held the job stops once that is gone.

## Test
`FollowRecopyTest.theOptionIsSpentByOneCopy`.

## Cost
None.
