# Planning held 256 whole values

## Who found it
The tester of staying up, a model.

## How it showed
One read of `WHERE d.body = ''` on 300 texts of 2.5 MB killed a node with a heap of 512 MiB.

## Cause
The sample that estimates how common a value is kept each value as the key of a map.

## Fix
It keeps the hashes of strings and lists.

## Test
`HeapAccountTest`, scene `SAMPLED_VALUES`.

## Cost
None known.
