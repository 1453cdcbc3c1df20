# A guard told of a vertex that a further label hid

## Who found it

A model, while it fixed [the leak of its values](guard-ignores-a-further-label.md). A tester, also a model, read that a total can be tested by failing.

## How it showed

An unmarked `none` guard told whom a `Doc` with the further label `Secret` was about. And `define` accepted a `some` guard that ended in `RETURN 1 / (3 - n)`, where `n` counted only visible rows.

## Cause

`define` objected only if such a guard read a property, and took only a filter for a test of a total.

## Fix

It objects to any new vertex in such a pattern, and takes a column that may fail for a test. The form can't be made safe: a guard that sees the vertex tells of it, and one that doesn't allows a double booking.

## Test

`ObjectionTest.aGuardThatFindsWhatAFurtherLabelMayHideHasToSeeAll` and `aGuardThatTestsATotalOfHiddenRowsHasToSeeAll`.

## Cost

More guards need `"sees": "all"`. Consoles are refused a stored write with such a guard, and `define --check` lists it.
