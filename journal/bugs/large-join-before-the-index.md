# A large join is refused at a revision older than its index

## Who found it
It is what remains of [the read before the index](read-before-the-index.md) and of [the join by a range](range-join-before-the-index.md), which models found.

## How it showed
A read `at` a revision that is a moment old gets `too_expensive` if it joins with a label of over 4,000 vertices for each MiB of heap.

## Cause
An index answers only from the revision at which it was built, and the table that stands in for it doesn't fit.

## Fix
**None; it is still a known issue.** To try: take candidates from the newer index. That needs a table of the vertices changed since, and a second pin for each read.

## Test
`testing/known-issues/staying-up/large-join-before-the-index.js` shows it.

## Cost
None.
