# A `none` guard searched through rows whose policy failed

## Who found it

The tester of policies, names and roles, a model.

## How it showed

Ten verdicts told a console the price of a hidden depot.

## Cause

That of [the failed permission](failed-permission-lets-none-guard-hold.md): the policy counted as true for the step.

## Fix

A policy that fails is false, and leaves no doubt.

## Test

`GuardsUnderPermissionsTest.aPolicyThatFailsHidesAStep`.

## Cost

None.
