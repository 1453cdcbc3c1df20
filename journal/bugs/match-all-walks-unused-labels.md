# A write's `MATCH (n)` went through every label that the graph had ever had

## Who found it

The tester of the operator's tools, a model.

## How it showed

A graph had had 60,000 labels, and was empty. A statement that ran `MATCH (n)` for each of 200,000 rows stopped all commits for a minute.

## Cause

`QueryData.vertices` looked at each label's count for each row, and only vertices are charged as steps.

## Fix

`Names` keeps a bit for each number that is in use, with the running step, and the match follows those bits. The labels, their order and the steps are
the same as before, so no feature level is needed.

## Test

`ManyLabelsTest.aMatchOfAllVerticesPassesOverUnusedLabels`. Another test there checks the bits after a refused commit that gave a label's number to a new one.

## Cost

A bit for each name. Speed was not measured.
