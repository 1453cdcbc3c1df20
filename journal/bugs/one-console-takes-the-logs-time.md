# One console took the log's time for Cypher again

## Who found it

The lead of 0.9.2, a model, when the script of [the first such bug](console-takes-all-turns.md) failed on that release. A fixer, a model, found the second cause by reading.

## How it showed

One console kept calling a named write that goes through its 20,000 loads. Another tenant's write, which goes through 800, took 5 s or got `overloaded`. On 0.9.1 it took 5 to 11 ms.
The busy console lost too: 20 of its writes applied in 15 s, against 82.

## Cause

The plan was not to blame. With `l.due + 0 < $now`, which no index serves, 0.9.1 applied as many writes as before.

1. A commit that is held back gets the 2,000 free steps, and so should owe nothing. But a veiled statement also gets its slack, about 1,000 steps more, and paid for those.
   Nothing limits how often a refused commit is tried. So a thousand refusals a second took the whole share, and the subject's own part did not stop them.
2. Every client waited while the debt of the whole share was high, whoever had run it up. One commit can cost millions of steps, through its bytes or a walk by id, so one subject could stop all others for seconds. That was so in every release.

## Fix

A run that is held back pays for the free steps at most.

A leader overlooks the largest debt of any other subject when it asks whether a commit must wait. The whole share still owes those steps, so its rate is the same, and its debt is at most one subject's higher.
Both rules are the leader's own, so they need no feature level. The log's count below level 7 is as it was.

We weighed two other rules. Charging the whole share only a part of each commit would let a crowd of subjects take many times the rate. Overlooking the debts of all other subjects would allow a burst of 256 times 200,000 steps.

## Test

`LeaderShareTest`. All but its test of a crowd fail without the fix. That one holds the rate.

## Cost

Two costly commits of different clients may run in a row, where the second used to wait. Several subjects that all make commits of millions of steps can still make others wait, and so can a back end.
