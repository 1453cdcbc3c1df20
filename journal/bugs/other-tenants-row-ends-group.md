# One tenant's row ended another's groups

## Who found it

The tester of tokens and tenants, a model.

## How it showed

A load with 60,000 tags made another carrier's groups and reads at the same depot end with `too_expensive`.

## Cause

The filter on tags was tested before the plan had checked whose load it was.

## Fix

As in [too-expensive-tells-other-tenants-values](too-expensive-tells-other-tenants-values.md).

## Test

`TenantsTest` in the `view` module, where the other tenant writes long lists and strings under running views.

## Cost

As for that fix.
