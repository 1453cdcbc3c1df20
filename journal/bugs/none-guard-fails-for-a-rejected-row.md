# A `none` guard failed for a row that its filter rejected

## Who found it

The tester of permissions, a model. We found the second form while we fixed the first. No release had either.

## How it showed

With `l.km <> 0 AND (l.agent = $auth.sub OR l.price / l.km > 1)`, a read gave no row, but a `none` guard got `query_failed`.
And with `$auth.carriers = '*' OR l.carrier IN $auth.carriers`, such a guard never held for the claim `'*'`.

## Cause

Such a guard tests a permission that may fail in a clause of its own, before the filters. The errors of a filter inside the permission, or of a flag before it, then counted at once.
And `ClaimGates` demanded a list of the claim, without the test that spared it.

## Fix

Before the last step, such an error lets its row pass, and the last step tests the condition again beside the filters. A gate keeps the operands of an `AND` or an `OR` that read no row.

## Test

`FailingPermissionTest.aGuardThatWantsNoRowFailsOnlyForARowThatAllItsConditionsAccept` and `aClaimThatAnotherTestSparesDoesNotRefuse`.

## Cost

Such a condition is tested once more for each row that passes it.
