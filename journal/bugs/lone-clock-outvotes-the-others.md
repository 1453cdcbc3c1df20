# One fast clock moved time a day ahead, with all voters up

## Who found it

A tester of the fixes to time, a model.

## How it showed

A cluster that had grown from one voter lost power. The first came back with its old `--voters` and a fast clock, and stamped its own time.

## Cause

This came with the fix of one wrong clock, and was never released. Until it had read its log, the voter took itself for a majority, and recorded its clock as the agreed time.

## Fix

One clock is no agreement, so a lone voter records none.

## Test

`ClusterClockTest.aClockThatWasAloneHasAgreedWithNobody`

## Cost

None.
