# With two of five voters down, one slow clock beat two right ones

## Who found it

A tester of the fixes to time, a model.

## How it showed

After restarts on a quiet cluster, time was 30 s behind, and a commit applied past its deadline.

## Cause

This came with the fix of one wrong clock, and was never released. With no majority of all voters in agreement, the earliest clock counted.

## Fix

With no earlier agreement, the median counts if most of the running clocks, and at least two, agree with it.

## Test

`ClusterClockTest.twoOfThreeThatRunOverruleASlowOneThoughTwoMoreAreDown`

## Cost

Two clocks that are wrong alike now win in that case, as they did in 0.4.0.
