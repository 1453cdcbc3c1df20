# A good long list failed near its end

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

A list of 3,000 rows, each with a count, gave `too_expensive` at row 2,900. Release 0.9.1 read it to its end. No release has the bug.

## Cause

To notice rows with a null key, a list also watches itself uncut. That one member has the work of all pages, but a node's limits are for each member, and any member's refusal was the list's error.

## Fix

If only the uncut list is refused, the list goes on without it. Only the JavaScript client has lists.

## Test

"a list that is too costly uncut is read to its end", in `pages.test.js`. Its second form first had a fake node that ended the group at every such `modify`, which the protocol rules out. It now does so once, and that form was not run without the fix.

## Cost

[Such a list looks for null keys in another way](list-hides-a-row-with-a-null-key.md), if it can. It may be stale while the node tries the uncut list. A node that merely has no room for the uncut list keeps the next page waiting.
