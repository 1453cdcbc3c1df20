# A long list stayed live with old rows

## Who found it

The tester of the clients, a model.

## How it showed

A full node refused a change of pages. The listener heard nothing more, and its last state said `live` even after the node had died.

## Cause

After `overloaded`, the group drops its unwanted members to make room. No layout was then whole, and `Pages` gave neither a state nor an error. An error that did not end the group also left the last state live.

## Fix

With no whole layout, a list shows its first page, from a member that it always keeps. If it has no rows at all, `watchPages` gives the last ones as stale. Holding the old pages until the new ones had come was turned down, since they may take the very room that the new ones need.

## Test

`clients/js/test/pages.test.js`.

## Cost

None.

## Later

That left a list with only its first page, or with none, and no error. It now keeps the pages that it shows, since a further page needs little room besides. Pages of old parameters still give way, and `usePages` then gives `overloaded`.
