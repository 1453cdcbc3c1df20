# Each group copied a named query's list

## Who found it
The tester of staying up, a model.

## How it showed
A named query had a fixed list of 100,000 numbers. About 1,125 groups, which shared one view, filled a heap of 1 GiB.

## Cause
Binding copies each list, and a group is charged only for what its client sent. The fingerprint also copied the list for all members at once.

## Fix
The planner keeps one copy of each list or map that any key holds. The fingerprint copies one member's parameters at a time, and its bytes are as before.

## Test
`HeapAccountTest`, scene `NAMED_LIST`.

## Cost
Each list or map parameter is hashed once more for each request. Not measured.
