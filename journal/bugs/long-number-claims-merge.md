# Tenants whose claims were long numbers shared their rows

## Who found it

The tester of tokens and tenants, a model.

## How it showed

Two devices had SIM numbers of 20 digits as claims. Each read and overwrote the other's rows.
The same tester saw once that `{"$int":"5"}` was a map in a read and 5 in a write, and that an `exp` of -9.3e15 was accepted.

## Cause

The JWT library rounds an integer past 64 bits to a double, and multiplies `exp` by 1,000 with no check.

## Fix

Claims are read by the reader that the log uses for parameters, so a read and a write agree, and what it refuses is refused. A decimal of 2^53 or more is refused too.
Shorter decimals are not compared digit by digit, since some libraries write `iat` with nanoseconds. `exp` comes from those claims.

## Test

`TokensTest.aClaimIsExactOrItsTokenIsRefused` and `anExpiryLongAgoDoesNotWrapAround`.

## Cost

A token with such a number is refused even if no query reads it. The payload is parsed once more for each token, which was not measured.
