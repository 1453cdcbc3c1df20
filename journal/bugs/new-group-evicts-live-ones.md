# One new group turned a console's live groups stale for good

## Who found it

The tester of a fix, a model.

## How it showed

A sixth group found no room. The client took all six to a node with room for one, and others took the five places that it left.

## Cause

The fix for `group-waits-on-full-node` gave up places before it had any elsewhere. A hint says only that a node has some room.

## Fix

The move is undone. As in 0.3.0, a client moves only when nothing of its is served. The refusal is still the connection's cause.

## Test

The protocol case "a group that finds no room says so, and costs the other groups nothing".

## Cost

The new group waits for room on its node, even if another has some. Not measured.
