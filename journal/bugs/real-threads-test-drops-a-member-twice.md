# `RealThreadsTest` failed now and then

## Who found it

A full run of the tests on a busy machine.

## How it showed

The node refused a modify that the test took for sound, since it dropped a member that the group didn't have.

## Cause

The node was right. The test read the group's members, and only then asked whether a modify was open. One that took effect in between had already dropped that member. With a pause of 20 ms at that place, 26 of 60 seeds failed.

## Fix

The test reads both in one step. Its seeds, load and checks are unchanged.

## Test

`RealThreadsTest`. With the same pause, all 60 seeds pass.

## Cost

None.
