# Two limits differed from the manual

## Who found it
`LimitsTest`, which a model wrote. It tries most of the manual's limits at and past their size, on a node with 256 MiB of heap.

## How it showed
A query with 49 nested brackets got `too_large`, though the manual allowed 50. The 65,537th label or edge type got `too_large`, though the list of errors said `graph_full`.

## Cause
The parser counts the query and its innermost expression as levels. The list of errors didn't tell the number of names from the room that they take.

## Fix
The manual now says what the node does, which is what 0.9.0 did. Deeper nesting would let a definition be stored that older nodes can't read, and the other code is decided by the log.

## Test
`LimitsTest`. Release 0.9.0 fails it: the node drops the connection at the limit on planning, and gives another code for a value that is too large.

## Cost
None. So small a heap refuses a commit of a million plain changes, or one text of 12 MiB, by its limit on decoding, so the test stays below those.
It leaves out the limits on rates, stages, unique keys, edges that guards search, tests of a path's `nodes()`, and a push of 64 MiB.
