# A second call denied a commit that had applied

## Who found it

A tester, a model.

## How it showed

A commit with its own `writer` and `seq` applied, and got `unknown_outcome`. The program sent it again while the link was down, and got `unavailable`, which says that it never applies.

## Cause

Each call knew only of its own attempts.

## Fix

The calls of one client share a doubt for each key, until one of them gets the verdict of the log. Past 100,000 doubts the client keeps no more, and doubts every such commit.
Doubting all of them from the start was turned down, since a first call's `bad_request` would then read as `unknown_outcome`.

## Test

The protocol case "a second call with the key of a commit in doubt does not deny that it applied", and the two after it.

## Cost

One small entry for each key in doubt.
