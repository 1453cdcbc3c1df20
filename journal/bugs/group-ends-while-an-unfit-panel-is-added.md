# A React page stays stale if its group ends while a panel with no room is added

## Who found it

The tester of the last repairs to replicas, long guards and React, a model.

## How it showed

A panel that never fits had just been mounted when another's query ended the group. The good panel was still stale after 25 s.

## Cause

[Only a panel that a node has refused](ended-group-waits-for-panel-with-no-room.md) is put off, and this one had no answer yet.

## Fix

**None; it is a known issue.** To try: put off the panels with no rows once the next group finds no room, and start over. On a copy of the client, that passed the script once.

## Test

`testing/known-issues/staying-up/group-ends-while-an-unfit-panel-is-added.js` shows it.

## Cost

None.
