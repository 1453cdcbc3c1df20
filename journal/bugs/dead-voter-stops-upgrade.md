# The upgrade procedure stopped a cluster that had a dead voter

## Who found it
The tester of the operator's tools, a model.

## How it showed
Of three voters of 0.2.0, one was dead. The first to be upgraded waited for it, and nothing committed.

## Cause
Release 0.2.0 leaves no stop token, so the restart rules treat the upgrade as a crash. The manual said that a dead voter only holds the level down.

## Fix
The manual now says to replace or remove a dead voter first, and how to go on if that was missed. No change to the code is safe, since nothing proves
that the disk of the restarted voter is current.

## Test
None, since only the manual changed. `testing/known-issues/upgrade/dead-voter-stops-upgrade.js` still shows the bug, and with `CONTROL=1` follows the new procedure.

## Cost
None.
