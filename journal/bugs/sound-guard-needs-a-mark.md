# A sound `some` guard was refused under any policy

## Who found it

The tester of the core, a model. No release had it.

## How it showed

`define` demanded `"sees": "all"` for a guard with `(l)<-[:OWNS]-(:User {id: $auth.sub}) OR 'open' IN l.tags`, which hiding a row can never make hold.

## Cause

`Sealing` knew that a pattern under `AND` and `OR` only gains by more rows. It didn't know the wrappers that the checker now puts around a permission for its errors.

## Fix

It goes through those too.

## Test

`ObjectionTest.aGuardThatHidingCanOnlyFailNeedNot`.
