# A discrete percentile was one value too high

## Who found it

A tester, a model.

## How it showed

`percentileDisc(x, 0.07)` over 1 to 100 gave 8.

## Cause

It took the ceiling of 0.07 times 100, which as a float is a little over 7.

## Fix

It takes the least rank whose share, as a float, reaches the fraction. Decimal arithmetic would have been wrong for `5.0 / 6`. Logs of feature levels up to 6 replay with the old rank.

## Test

`PercentileTest`.
