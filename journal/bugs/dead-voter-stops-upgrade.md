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

Here is the proof. Call the restarted voter A, the dead one C, and the one that runs 0.2.0 B. C may have led, and acknowledged a commit with A alone, before it died and A's disk was put back.
A and B then hold just what they would if that commit had never been made. Only a token that A left with B as it stopped tells the two cases apart, and both ran 0.2.0 then.
A leader of 0.2.0 also steps down as soon as it lacks a majority, so it can't vouch for its log by the time that A is back.

## Test
None, since only the manual changed.

## Cost
None.

## Since 0.10.0

There is no rolling upgrade from 0.2.0 any more, since [only level 10 and later are served](../serving-from-level-ten.md). A full stop needs a voter at every address, on an empty folder if need be. The script is gone.
