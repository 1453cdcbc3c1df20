# The follower stored a part of a large value

## Who found it

The tester of the connectors, a model. The manual had it as a caveat.

## How it showed

A `bytea` of 9 MB became 200 characters and a hash. The follower warned and went on, so queries answered from a value that PostgreSQL never had.

## Cause

Cutting was chosen so that one row would not stop a whole database.

## Fix

The follower stops, and names the column. A long id is still cut, since it only names its vertex.

A check from the time of the cut still asked that the follower go on past a `bytea` of 9 MB. Its text has 18,000,002 characters, and a vertex holds 16 MiB. So going on means storing something other than the manual's text, which is this bug, and no follower can pass both checks.
Base64 would hold up to 12 MiB, but queries would then see two encodings in one column.

## Test

`FollowTest`: `aValueThatFitsNoVertexStopsIt` and `anArrayOfDoublesCountsByItsStoredSize`. They replace the two tests that asked for the cut.
`testing/known-issues/connectors/value-of-over-16-mib-stops-follower.js` shows the stop.

## Cost

A database with such a value needs a mapping without that column. This brings back a stop that the cut had once removed, since no vertex can hold the whole value.
