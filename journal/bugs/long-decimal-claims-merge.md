# Claims that were long decimals were rounded

## Who found it

The tester of a fix, a model.

## How it showed

The claims 1234567890.1234567891 and 1234567890.1234567892 became one value, and 1e-400 became 0.

## Cause

[The earlier fix](long-number-claims-merge.md) looked only at the double that a decimal had become, and refused it from 2^53 on.

## Fix

`Decimals` compares each decimal as it was written with the shortest decimal of its double, so no two different numbers that are accepted share a double. `abreast token` refuses the same.
`iat`, `nbf`, `exp` and `auth_time` are left out, since some libraries write them with nanoseconds.

## Test

`TokensTest.aDecimalThatWouldPassForAnotherIsRefused`.

## Cost

A token with such a decimal is refused even if no query reads it. That includes 0.1 written with 17 digits. The payload is parsed once more, which was not measured.
