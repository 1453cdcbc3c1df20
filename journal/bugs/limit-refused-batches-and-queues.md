# Batches stuck partway, and sound queues were refused

## Who found it

The tester of the core's fixes, a model. No release has it. It came with the fix that has a statement take the rows and errors of its read.

## How it showed

On 150,000 vertices, `WHERE s.seen < $t WITH s LIMIT 1000 DETACH DELETE s` got `too_expensive` for good after 29,000 rows.
So did a queue with `id(j)`, a test of a type, `'gpu' IN j.tags`, `=~` or a neighbour's flag before its `LIMIT`, though no stored value could fail it.

## Cause

Each batch walked by id over all that the earlier ones had left, and paid for each as for a row. `Risks` knew too few forms, and only the starting vertex's flags were checked against the data.

## Fix

- `RangeById` passes over vertices below the matcher. The commit depends on the range up to the last id that it took, and not on each vertex passed. `Skimming` pays from 5,000,000 steps besides the budget, which the cluster's share still counts.
- `Risks` knows more forms, and `Inlining` looks through bindings. A `Demand` asks an index whether any vertex has a value of the wrong type, and the walk stops only if none has. Points have a rank of their own for that, apart from lists.
- The refusal says how to stop at a `LIMIT`.

## Test

`WalksTest` runs the batches to their end, each form of queue, and each demand with a value of the wrong type.

## Cost

A batch with no `ORDER BY` takes time for all that it passes over, and still sticks after about 5,000,000 vertices. Each demand takes an index. Arithmetic on a property still reads every row, as do demands under a permission.
A text that is too long for its regular expression fails a read, but not a statement that stops before its row. None of this was timed.

## Wrong guesses

We thought that an index could tell lists from all other values. Points had the same rank.
