# A guard that fails on purpose held because a row was hidden

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1.

## How it showed

An unmarked `some` guard called `apoc.util.validate` for each overlapping shift. Another carrier's shift was hidden from it, so a truck was booked twice.

## Cause

A failure counted as a test only after a total or a slice.

## Fix

`FailingRows` finds a call of `fail()` that depends on the row, or that a total could outlive. Such a guard needs the mark, and a stored one gets `forbidden`. A call that reads only parameters and vertices given by id has one outcome for all rows, and stays allowed.

That left other ways to fail: with `sum(1 / CASE WHEN ... THEN 0 ELSE 1 END)`, the truck was still booked twice. A guard against double booking must hold for a truck with no shifts, and so ends in a total.
`FewerRows.mayGainByFailing` therefore counts anything that can fail on the way to a total without keys. A division by a written zero, or by `toInteger` of a comparison, counts as `fail()` everywhere.

## Test

`ObjectionTest.aGuardThatFailsOnPurposeForSomeRowsHasToSeeAll`.

## Cost

A guard that needs a visible row, such as `MATCH (l:Load) WHERE l.kg / l.km > 1 RETURN l`, is taken not to mean its failures, so a hidden load with no `km` doesn't stop it.
To count every operator that can fail would refuse most guards.
