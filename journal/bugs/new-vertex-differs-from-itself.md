# A new vertex was not equal to itself

## Who found it

The tester of the leader's decisions, a model. It came with release 0.9.0.

## How it showed

A statement created a session, and deleted the user's sessions with `WHERE old <> s`. On a label of over 64 vertices it deleted the new one too. An import by `MERGE` stored an edge twice if a pair of new vertices came twice.

## Cause

Vertices are compared by their handles. If the commit followed an index, the write found the new vertex to file it, which gave it a handle. `Layer.created` then gave it another.

## Fix

`Layer.created` keeps a handle that is there, for edges too. Equality itself stays as it is, since old logs are replayed with it.

## Test

`WritesAtSizeTest`, whose statements compare what they find with what they have just created, on a label with an index and on one without.
