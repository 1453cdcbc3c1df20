# A key that ignores case lost its edges

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

Changing the case of a `citext` key removed every edge to it in silence. A reference in another case stopped every `--recopy`.

## Cause

An id is a key's text, which then differs between rows that PostgreSQL calls equal.

## Fix

The silent half now [stops the follower](parent-reloaded-loses-edges.md). The default mapping leaves such an edge out, with a note, if any reference is spelt otherwise.
Folding the ids was rejected: it would change those of existing copies, and Java's lower case is not the database's.

## Test

`FollowEdgesTest.aKeyInAnotherCaseStopsItAndANewCopyLeavesThatEdgeOut`.

## Cost

One join for each such key when a default mapping is made.
