# A `none` guard told a value of a search's far end

## Who found it

A model. It was a caveat in the manual.

## How it showed

The only permission was on the steps of a search, and failed for the step to a hidden depot. The guard got `guard_failed` exactly if the caller had guessed that depot's price.

## Cause

`StrictPermissions` put filters behind the permissions among a clause's conditions, but not behind those of its searches.

## Fix

It does so for those too, unless the filtered vertex has a permission of its own. If only a claim can make the step fail, a gate tests that first, and the filters stay where they are.

Work and time still tell whether some vertex has the value, as they do wherever an index finds the rows. To refuse the form would refuse a route between two public depots that are given by their names.

## Test

`FailingPermissionTest.aStepsPermissionRefusesWhateverTheBoundOnAnEnd`.

## Cost

If a step's own values can make its permission fail, a `none` guard searches to all ends. If filters gave both ends, it searches between all pairs, and may get `too_expensive`.
