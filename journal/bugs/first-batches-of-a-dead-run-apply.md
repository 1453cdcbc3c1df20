# Commits of a dead import applied after its rerun had finished

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A paused node passed on the first batches of a run that had given up. 5,000 of 5,000 lines applied twice.

## Cause

The first batch was guarded on the bookmark's absence, which holds again at the end.

## Fix

A run claims the bookmark with a random token in a commit that loads nothing, awaits it, and guards every batch on the token.

## Test

`ImportRerunTest.whatADeadRunHasInFlightNeverApplies`.

## Cost

One round trip at the start; not measured. A claim that arrives late leaves a bookmark that counts nothing, and blocks no import. A second run on the same input now takes over from the first, which stops.
