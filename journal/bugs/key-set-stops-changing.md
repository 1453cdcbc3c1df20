# A key that the provider had removed went on working

## Who found it

The tester of tokens and tenants, a model.

## How it showed

The new set also had another application's key on an unknown curve, or one fetch got an answer that never ended. The node kept the old keys for good.

## Cause

The set was parsed all or nothing, and only each read of a fetch had a time limit.

## Fix

A key that can't be read is left out and logged. A whole fetch has 10 s.

## Test

`ProviderTest.aKeyThatCannotBeReadIsLeftOutAlone` and `anAnswerThatNeverEndsIsGivenUpAndNoTokenIsBlamed`.

## Cost

None.
