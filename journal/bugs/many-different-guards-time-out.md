# A long commit with hundreds of different guards that read claims timed out

## Who found it

It is what [the fix for guards with one text](many-claim-guards-time-out.md) left. A tester, a model, found that bug.

## How it showed

900 small guards with `$auth`, each with its own text, and one that was too long for the log, got `too_expensive`.

## Cause

Each may be the permission for the next, so each was added to the leader's group by a `modify` of its own. A group's revisions must rise, so each took an empty commit.

## Fix

They still start one after another, but each in a group of its own, which needs no new revision. Once all hold, or one objects, a single `modify` adds them to the commit's group, which takes over their views.

That alone was not enough on a machine with three times as many runnable threads as cores: each start passes between several threads, and 900 still took over 3 s. So each wait for a permission adds 5 ms to the limit.

## Test

`differentPermissionsTakeNoRevisionEach` in the acceptance suite's `TenantsTest`, and `LongGuardsTest.eachWaitForAPermissionGivesTheViewsALittleLonger`.

## Cost

The script's commit takes 4 revisions. A commit with 1,000 such guards may keep its views starting for 8 s. Past 5 s its node answers `overloaded`, and the clients send it again. No format changes.
