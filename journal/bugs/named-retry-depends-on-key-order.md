# The retry of a named write depended on the order of keys

## Who found it

The tester of the core, a model.

## How it showed

The same named write, with the keys of a guard's `params` in another order, got `seq_reused`.

## Cause

Its guards were hashed as JSON text, in the client's order.

## Fix

The hash of the request, from [retry-after-redefinition](retry-after-redefinition.md), sorts all keys.

## Test

`CommitEncoderTest.aRetryGetsItsFirstOutcomeWhateverItsNamesStandForNow`.

## Cost

It takes effect at feature level 3.
