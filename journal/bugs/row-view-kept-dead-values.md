# One row view ran a node out of heap

## Who found it
The tester of row views, a model, on 0.11.1.

## How it showed
A query computed 140 short texts for each of 15,000 rows, and then grouped the rows. One such group ended a node with 512 MiB.

## Cause
A row view's steps that group or sort keep a copy of each row, with all its variables. Only work bounded that, and a copy or a short text counted as no work.

## Fix
The frame counts the memory of every value that a step keeps: in copies of rows, in the inputs of aggregates, and in collected lists. Past 2 MiB the operators take the view over, and they count all their memory.

## Test
The scenes `WIDE_GROUPS` and `WIDE_RANKING` of `HeapAccountTest`.

## Cost
Each copy of a row goes once through its variables.
