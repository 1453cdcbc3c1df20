# One address of another cluster kept a slow link from its own

## Who found it

The tester of the fixes to the clients, a model.

## How it showed

With a greeting that takes 2.5 s, a group ended with `wrong_cluster` though its node was healthy. No release had this.

## Cause

The fix of silent-addresses-hide-new-cluster.md put the wait for a greeting back to 2 s at each refusal.

## Fix

The wait grows as usual, but is cut at the end of the timeout, and is 2 s from then until every address is counted. That alone made the verdict late, since long dials came between the last count and the next refusal. So the client then goes straight to the address that refused first.

## Test

The protocol case "an address of another cluster does not cut short the wait for a slow greeting", in both clients.

## Cost

A node that comes back only as the timeout ends has 2 s to greet.
