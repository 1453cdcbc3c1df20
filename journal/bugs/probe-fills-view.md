# A probe for each row filled a view

## Who found it

The tester of a fix to permissions, a model.

## How it showed

A group on the 200 late loads among 400,000 got `too_expensive` for its memory. 0.4.0 served it in 219 KiB.

## Cause

The depot that each load came from was probed before `l.late` was tested, and a view keeps each probe.

## Fix

A flag on rows that may be many needs no probe, and ranks before the filters that do. The group now takes 308 KiB.

## Test

`CheapPermissionTest.aFlagGoesBeforeAProbeOfEachRow`.

## Cost

The total work shows how many hidden rows have the flag, as it did in 0.4.0. Other filters [still wait for the probe](../permission-first.md#flags-go-first-again). Speed was not measured.
