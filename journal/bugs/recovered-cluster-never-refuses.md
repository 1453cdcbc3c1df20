# After `recover`, a running client was never told

## Who found it

The tester of a fix, a model.

## How it showed

Two voters of three were lost and the third was recovered. Groups and feeds waited for ever. The client of 0.3.0 ended them with `wrong_cluster`.

## Cause

The fix for `foreign-node-ends-groups` wanted a refusal from every known address, and a dead one never gives any.

## Fix

Once the client's timeout has passed since the first refusal, an address that fails to greet counts as having refused. The verdict comes with the next real refusal. That earlier fix had rejected a time limit, but a consumer that is never told is worse, and `recover` always leaves dead addresses.

## Test

The protocol case "an address that stays dead for the timeout does not hide that the cluster was replaced".

## Cost

With a dead address the verdict takes a little over the timeout, and requests that run out before it fail with `unavailable`. A client that knows a foreign node ends its groups if all its own nodes are down for that long. Speed was not measured.
