# Two followers overwrote each other's rows

## Who found it

The tester of the clients and connectors, a model.

## How it showed

Two databases each had a table `users`. Rows with one id merged, and a delete in one removed the other's row. Neither follower stopped.

## Cause

A follower asked only whether a label had vertices, and with `--recopy` not even that.

## Fix

It reads the other followers' bookmarks, before and after its claim and at each start, and refuses a label that one of them has.

## Test

`FollowEdgesTest.noFollowerTakesAnothersLabel`.

## Cost

The vertex of a follower that has ended must be deleted before another takes its labels.
