# Beside any policy, a `none` guard held though its written permission failed

## Who found it

The tester of policies, names and roles, a model.

## How it showed

A shift was booked twice.

## Cause

A plain test of a claim has the same rank as the policies, and the rank was taken to tell them apart.

## Fix

`Barrier.policies` lists the conditions that came from policies. Since the written test may run first, its failure counts only once the row has passed its policies. Counting it at once would have let a hidden row refuse the guard.

## Test

`GuardsUnderPermissionsTest.aPermissionThatFailsBesideAPolicyCountsOnlyForAVisibleRow`.

## Cost

None.
