# On a full node, costly members hold up a cheap group

## Who found it

The tester of the fixes to permissions, views and React, a model.

## How it showed

With the views at their limit, six costly members made another client's plain group of 3,000 rows up to 2.2 s late, and twelve 4.4 s. With room it was at most 0.5 s. It always caught up.

## Cause

Without room, `Overlap` lets one advance of a large result run at a time, however little work the others have. That is [what keeps such a node alive](large-text-fills-g1-heap.md).

## Fix

**None was tried; it is a known issue.** To try: let an advance begin if its view's last one was cheap. That also lets every view begin at a commit that rewrites all rows, so it needs the tests of the heap on a full node. A delay is better than that crash.

## Test

`testing/known-issues/staying-up/costly-members-hold-up-cheap-group.js` shows it.

## Cost

None.
