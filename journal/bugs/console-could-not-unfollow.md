# A console could not unfollow, or join a large team

## Who found it

The tester of the order of writes, a model.

## How it showed

A console could not delete its own edge if that hid a read-only vertex that others used. Adding a member to a team of 70,000 got `too_expensive` if the condition counted the seats. Both came with the order of writes, before its release.

## Cause

Losing sight of a vertex counted as handing it over. And the form of a condition that tests each edge for being new ran even where nothing was new, so a count by degree became a walk.

## Fix

What a console could only see is handed over only if the same commit gives the vertex another edge. An element with no new vertex is tested by its plain condition.

## Test

`SelfGrantsTest`.

## Cost

A console can still share a read-only vertex in one commit and leave it in the next, if no rows that it may write follow that vertex.
