# A row view's work told of a hidden value

## Who found it

A review of row views under policies, before release 0.10.0.

## How it showed

Loads were visible to their owners. A console watched `MATCH (:Depot {id: 1})<-[:AT]-(v:Load)<-[:OWNS]-(:User {id: $auth.sub}) WHERE v.price > $guess`. Its view was advanced when another user's load crossed the guess, and not otherwise. Its rows were right.

## Cause

The pattern implies the policy, so no test of it was left. The view took the depot's loads as its drivers, and the plan took the price for their only test. So its sieve compared the price of each load at the depot, whoever owned it.

## Fix

A driver that still waits for a later hop to show that it is visible has no sieve of its own. The view's sieve evaluates its whole unit, in the barrier's order.

## Test

`HiddenValuesTest.noViewWakesBecauseAHiddenPriceHasCrossedItsGuess`. The earlier tests compared only the work of a first evaluation.

## Cost

Such views don't share their verdicts on a change.
