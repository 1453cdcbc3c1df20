# A subquery could not group by its own MATCH's path

## Who found it

The tester of the core, a model.

## How it showed

In the `WHERE` of `MATCH p = ...`, a subquery with `WITH DISTINCT *` got `internal`, and one with `WITH p, count(d)` was refused since `p` was defined outside.

## Cause

A path is bound after its conditions, which compute it in place. The star took the unbound variable, and a column of the computed path looked like a new variable that hides `p`.

## Fix

At the fourth edition the star computes the path too, and a column that only holds it may keep its name. Binding the path at the start of every subquery was rejected: each would then read the whole pattern, which changes where the planner may test it.

## Test

Three rows of `AnswersTest`.

## Cost

It changes outcomes, so commits have it from feature level 5.
