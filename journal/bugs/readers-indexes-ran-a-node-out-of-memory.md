# Indexes that readers had asked for ran a node out of memory

## Who found it
The testers of the live engine and of staying up, both models.

## How it showed
A commit of 7 MB killed a nearly full voter while a search was watched. Twelve first searches at once filled a heap of 256 MiB.

## Cause
A commit copies each leaf that it changes into history, and room was checked only until an index was built. Each build held up to a million entries on the heap, however many builds there were.

## Fix
`IndexRoom` holds the rules. "The graph's memory" is what the node has set aside for it, without history.

| What | Bound | Past it |
| --- | --- | --- |
| the runs of all builds | a sixteenth of the heap. Each gets half of what is left, up to 64 MiB | the writer builds the index, in short slices |
| a build's notes of what has moved | as much as its run | the writer starts the build over |
| a slice of a reader's build | 2,048 steps for the writer and 4,096 for others, where 256 characters are a step | the next slice |
| the graph and its history, also within a step | the graph's memory, history's limit or 64 MiB, and 32 MiB | history is trimmed, and then the next two rows apply |
| readers' indexes | an eighth of the graph's memory, and at most 32 MiB in a block of over 16 MiB | the largest is dropped |
| indexes that the log counts on | a quarter of the graph's memory, only in such a block | the largest is dropped |
| moves and edits for readers' indexes | 16 million in a step | each one that the step goes on to change is dropped |
| the elements that a step has moved | a sixty-fourth of the heap | it forgets them, and may file one again |
| what is kept of long values | a 256th of the heap | it forgets them |
| a step's unique keys | a sixteenth of the heap, or those of one constraint | several passes |

## Test
The last three tests of `IndexBoundsTest`.

## Cost
A query whose index is dropped under it gets `compacted` inside the node, as for an idle index. Queries scan until it is built again. Builds on small heaps have shorter runs, whose speed was not measured.
