# A Cypher write stored empty names

## Who found it

The tester of what a commit does, a model. Other testers found it too.

## How it showed

`SET t += row` with a column that had no heading committed. The export then could not be imported, and a mirror refused that revision of the feed.

## Cause

Only the decoder of plain changes refused an empty name.

## Fix

A statement that would store one gets `bad_value`. Removing one, and changing a vertex or an edge that has one, still work, so stored ones can be renamed. The check is not in the commit codec, since that also encodes deletes.

## Test

`PortableWritesTest`.

## Cost

It takes effect at feature level 3. Speed was not measured. A statement that stored an empty name is now refused.
