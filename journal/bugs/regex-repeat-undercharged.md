# A counted repeat cost hundreds of times its charge

## Who found it

The tester of staying up under stress, a model.

## How it showed

One commit with `.*.{999}` held all others for 4 to 5 s.

## Cause

A match was charged by the length of the expression's text.

## Fix

It is charged with its repeats written out, if a repeat can be entered at many places of the text: after something of varying length, or in a repeated group. Charging every repeat so would have refused plain checks such as `.{0,500}`.

## Test

`RegexTest.aCountedRepeatCostsItsWholeLengthWhereItCanOverlapItself`.

## Cost

Commits follow it from feature level 3, and reads at once. Such expressions reach `too_expensive` sooner.
