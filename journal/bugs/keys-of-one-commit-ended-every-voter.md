# One commit of very many unique keys ended every voter

## Who found it
The tester of staying up, a model. For stages it was a known issue.

## How it showed
A commit gave 150,000 vertices a label with 100 unique keys. All three voters ran out of heap, and again at each start. A stage of 600,000 vertices under 120 constraints used up the memory outside the heap.

## Cause
Each key was a claim on the heap, then a move outside it, and then an entry of an index. Nothing counted any of these before the commit had applied.

## Fix
Two changes alter no outcome, so they also let a cluster start that has such a commit in its log.

- Claims take a sixteenth of the heap. A step with more compares them a few constraints at a time.
- A voter gives up a constraint's index that it has no memory for, and scans the label in its place. It builds the index again once there is room.

From level 9 such a commit is refused. It gets `too_large` past 5 million keys and 8 for each change, and `graph_full` if the entries don't fit the graph's limit. Deletes count for neither.

The first version judged by an estimate whether an index would fit. A nearly full graph could then have lost one at a plain restart, so the voter now tries first.

## Test
`ManyKeysTest`.

## Cost
A commit past the new limit must be split, though a large cluster could apply it before.
On a busy machine, the three voters that 0.9.0 had left dead were ready after 30 s. The stage's voter took 274 s, and 394 s in a second run. It then had no room for many of its indexes, and three small commits took 37 s together.
