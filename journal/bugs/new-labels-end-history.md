# A new label ends history once very many are unused

## Who found it
It is what remains of [the bug of new names](new-name-wipes-history.md), which the tester of what a commit does, a model, found.

## How it showed
With over 16,384 unused labels or edge types, a new one makes a revision that is a moment old unreadable, and ends a change feed from it.

## Cause
The new name takes the number of the one that has been unused longest. Those numbers are part of the handles that views keep, so a view must not advance across the change.

## Fix
**None; it is still a known issue.** To try: reuse a number only after 60 s of commit time. That changes what a commit does, so it needs a feature level, and checkpoints would have to keep the time of each name's last use. See [the store's bounds](../store-bounds.md#names).

## Test
`testing/known-issues/staying-up/new-labels-end-history.js` shows it.

## Cost
None.
