# The random test of policies failed at a large result

## Who found it

A tester that ran the random tests on fresh seeds, a model.

## How it showed

`PoliciesTest` failed at seeds 900016 and 900255.

## Cause

A statement returned more than a commit may, and rightly got `too_large`. The test did not allow for that.

## Fix

The test excuses `too_large` only if the right result passes that limit.

## Test

The view module's `PoliciesTest`.
