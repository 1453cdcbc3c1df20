# Large values on every worker at once killed the node

## Who found it
The tester of staying up, a model.

## How it showed
200 views counted the words of one text, and a commit made it 2 million words long. A node with a heap of 512 MiB died.

## Cause
`split()` built its list before anything was charged, and `replace()` built the same list without need. One row may take a view's whole limit, and
updates run on a thread for each core. An advance that paused or failed also kept its row's values uncounted.

## Fix
`split()` measures its list first, and `replace()` builds none. Their results and errors are as before, so the log needs no new level.
A thread whose row grows large claims room in `Scratch`, which has one view's limit for all threads. Those that find it taken go on one at a time.
A paused advance is charged for its large values, and a failed one drops them. A property is decoded before its size is known, so there is at most one worker for each 128 MiB of heap, or four.

## Test
`MemoryTest`, `ScratchTest`, and `HeapAccountTest`, scenes `PAUSED_ROWS` and `FAILED_ROWS`.

## Cost
`split()` and `replace()` search their text twice. Very large rows take turns, and a small heap on many cores has fewer workers. Not measured.
