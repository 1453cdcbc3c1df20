# `--merge-parallel-edges` merged edges with different ids

## Who found it
The tester who built a hospital's beds from the manual, a model.

## How it showed
Three stays of one patient on one ward became one edge.

## Cause
A plain `id` was the key only without that option.

## Fix
It is the key in either case. A run that an earlier release began on such a file starts over.

## Test
`CsvEdgesTest.anIdColumnIsTheKey`.

## Cost
To merge such rows on purpose, head the column `id:IGNORE`.
