# An unmarked `some` guard told the values of a hidden edge

## Who found it

The tester of policies, names and roles, a model.

## How it showed

The guard counted the bids on a document that a further label hid, and went on from it to an edge. Ten verdicts told its price.

## Cause

A match before a total is not sealed. The later match was, but did not test a vertex that was bound already.

## Fix

After any match that is not sealed, a sealed one also tests each bound vertex that is not known to be visible.

## Test

`GuardsUnderPermissionsTest.aGuardGoesOnAfterATotalOnlyFromAVisibleVertex`.

## Cost

One more test of the policies for such a vertex.
