# A guard that fails on purpose held because a row was hidden

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1.

## How it showed

An unmarked `some` guard called `apoc.util.validate` for each overlapping shift. Another carrier's shift was hidden from it, so a truck was booked twice.

## Cause

A failure counted as a test only after a total or a slice.

## Fix

`FailingRows` finds a call of `fail()` that depends on the row, or that a total could outlive. Such a guard needs the mark, and a stored one gets `forbidden`. A call that reads only parameters and vertices given by id has one outcome for all rows, and stays allowed.

## Test

`ObjectionTest.aGuardThatFailsOnPurposeForSomeRowsHasToSeeAll`.

## Cost

A guard that fails by other means, such as a division by zero, is still taken as one that doesn't mean to. To count every operator that can fail would refuse most guards.
