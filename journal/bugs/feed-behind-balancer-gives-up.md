# Behind a load balancer, a short pause ended a feed

## Who found it

The tester of the clients, a model.

## How it showed

Two seconds into a pause of the one replica with a long history, the feed ended with `compacted`.

## Cause

`shared_by` leaves out a silent node, so the client took the others for all.

## Fix

The search remembers the name of the node that gave the last revision, and the highest count at each address since. It goes on until those have answered or the timeout has passed, with a last round just before that.

## Test

Two protocol cases in `feeds.json`, in both clients.

## Cost

If that node is gone for good, `compacted` comes only after the timeout.
