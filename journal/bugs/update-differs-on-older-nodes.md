# `abreast update` counted on an order that older nodes lack

## Who found it
A tester, a model.

## How it showed
On a node of 0.9.0, `SET d.last = a.id` ended with another asset than one commit does.

## Cause
The command accepts a statement that depends on the order of its rows if its batches keep the order of one commit. Before 0.9.1 that order came from the plan.

## Fix
For such a statement it reads the feature level from a node that is ready, and refuses below 9, at which every voter runs 0.9.1 or later. Other statements still run on older nodes.

## Test
`BulkUpdateTest.whatDependsOnTheOrderOfRowsIsRefusedIfTheVotersKeepNone`, which is told the answer. The script that showed the bug was run once more on a real node of 0.9.0.

## Cost
One request for such a statement.
