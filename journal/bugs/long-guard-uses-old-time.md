# A long guard passed on a hold that had expired

## Who found it

The tester of what a commit does, a model.

## How it showed

On a quiet cluster, `timestamp() < h.until` held 10 s after the hold's end, if another guard of the commit was long.

## Cause

The leader's views judged the guards at the newest revision's time, however old that was.

## Fix

If a guard reads the clock, the leader first logs an empty commit. The views judge the guards at that revision, and the leader stamps the commit with the same time. From level 3, the log ignores such verdicts at any other time. The empty commit alone would have left a gap of one round trip.

## Test

`LongGuardsTest.aGuardThatReadsTheClockIsJudgedAtTheCommitsOwnTime` and `theLogIgnoresVerdictsOfAnotherTime`.

## Cost

Such a commit takes one more round trip and one more revision. Verdicts gain a last byte, which older voters ignore. Speed was not measured.
