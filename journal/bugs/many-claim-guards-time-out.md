# A long commit with hundreds of guards that read claims timed out

## Who found it

The tester of the fix for [long-guard-runs-before-its-permission](long-guard-runs-before-its-permission.md), a model. No release had it.

## How it showed

600 small guards with `$auth`, and one that was too long for the log, got `too_expensive` after some 200 empty revisions.

## Cause

Each guard that read a claim ended a run, and each run costs the leader a revision.

## Fix

Guards with one text that follow each other start together, since each checks the claims for itself. Starting all at once, and going stepwise only after a failure, would
tell of hidden rows by the time taken.

## Test

`repeatsOfAPermissionStartTogether` in the acceptance suite's `TenantsTest`.

## Cost

In one run, the 600 guards took 0.34 s and 2 revisions. Guards whose texts differ or alternate still start one by one, which needed [a fix of its own](many-different-guards-time-out.md). No format changes.
