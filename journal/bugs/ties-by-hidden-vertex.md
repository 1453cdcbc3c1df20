# A tie went by a vertex that was no column

## Who found it

The tester of the fix for [list-by-id-too-expensive](list-by-id-too-expensive.md), a model. No release had it.

## How it showed

With two vertices of one second label and id, `MATCH (d:Vehicle {id: 1}) WITH d.name AS n ORDER BY size(n)` put 'z' before 'a'.

## Cause

To keep a list from becoming the sort key of its own elements, that fix let a vertex found by id stand in for all columns that come from it.

## Fix

It does so only where there is no `ORDER BY`. Types can't decide it, since any property may be a list.

## Test

The lookup of two vertices by one id in `AnswersTest`.

## Cost

As in 0.3.0, a list in an untyped column of an `ORDER BY` is a sort key. Speed was not measured. Level 3 only.
