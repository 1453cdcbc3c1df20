# Reloading a table with triggers off lost the edges to it

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A parent table was emptied and filled in two transactions. The follower went on, and the edges never came back.

## Cause

Deleting a vertex removes its edges, and nothing checked that their rows had let go of it.

## Fix

Before a batch that deletes rows, the follower counts the mapped edges at those vertices. If the batch doesn't account for them all, it stops.
A guard can't do this, since guards run before the batch's own unlinks, and a stage takes no Cypher.

## Test

`FollowEdgesTest.deletingARowThatOthersStillReferToStopsIt`.

## Cost

One more read for a batch with such deletes. See [the own properties of edges](own-edge-property-wiped.md).
