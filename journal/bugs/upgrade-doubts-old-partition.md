# An upgraded follower doubts a partition that left long ago

## Who found it

A tester of the follower's fixes, a model.

## How it showed

A partition was dropped before 0.5.0 made its copy, another slot kept its record, and the backlog at the upgrade was large. The follower stopped.

## Cause

An old bookmark accounts for no departure, so each retained record is new.

## Fix

**None was tried; it is a known issue.** A stop is the safe side, since the old bookmark doesn't say.

## Test

`testing/known-issues/connectors/upgrade-doubts-old-partition.js` shows it.

## Cost

None.
