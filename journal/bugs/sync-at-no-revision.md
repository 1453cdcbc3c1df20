# JavaScript's `sync` took anything for a revision

## Who found it

A tester of the clients, a model, by reading.

## How it showed

`group.sync(null)`, or `sync` of a commit's whole answer, gave a state that need not show the commit. Most such values also went to the node, which refused the request.

## Cause

The value was only compared with revisions, and a comparison with something that is no number says nothing.

## Fix

`sync` refuses what is not a whole number, with `bad_request`.

## Test

`watch.test.js`, "a sync at ... is refused". It was not run against a real node.

## Cost

None.
