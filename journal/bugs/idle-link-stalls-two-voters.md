# With two voters, a firewall that forgot an idle link stalled commits for 30 s

## Who found it

The tester of the operator's tools, a model.

## How it showed

The first commits after a quiet spell got `unknown_outcome`, while both voters said that they were ready.

## Cause

Only the pings that time a slow link kept the link for log entries in use, and a leader of two voters sent none.

## Fix

It sends them too, and makes nothing of their times.

## Test

`SlowLinkHandoverTest.theLeaderOfTwoVotersKeepsItsLinkForEntriesInUse`.

## Cost

Ten small messages a second, as larger clusters already have for each follower.
