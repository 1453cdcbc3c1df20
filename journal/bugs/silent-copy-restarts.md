# A slow table made the copy start again for ever

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A table took over a minute to give its first row.

## Cause

A stage ends after 60 s without a part.

## Fix

During a copy, a stage that has been quiet for 10 s gets a part, which may be empty.

## Test

`FollowLinkTest.aSlowCopyKeepsItsStage`.

## Cost

One revision for each such part.
