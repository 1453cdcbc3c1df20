# A seed of the random schedules did not replay

## Who found it

CI, which refused the unreleased 0.10.0 at seed 69 of `RandomScheduleTest`.

## How it showed

The seed passed when it was run again. Two JVMs gave different traces for 34 of the 120 seeds.

## Cause

Three maps were walked in the order of identity hashes, so CI had run another schedule. One of 1,500 other schedules failed in the same way, through a bug in that build's new code.

## Fix

The three maps have a fixed order. By reading, 0.9.0 lacks that bug. [The full account](../two-failures-of-0.10.0.md) says how to mend it in 0.10.0.

## Test

None of 60 seeds differed between JVMs afterwards. CI does not compare traces.
