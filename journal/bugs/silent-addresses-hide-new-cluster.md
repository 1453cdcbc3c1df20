# Silent addresses hid that the cluster had been replaced

## Who found it

The tester of the clients, a model.

## How it showed

A group stayed stale for ever, where it should have ended with `wrong_cluster`.

## Cause

As in silent-hints-starve-named-node.md. Besides, the verdict needs a failed dial of each address after the timeout, and those took 10 s each.

## Fix

The same choice of address, and a refusal puts the wait for a greeting back to 2 s. Counting dials that failed before the timeout was rejected, since a node that came back in time could then be given up.

## Test

The protocol case "silent addresses do not hide that the cluster was replaced", in both clients.

## Cost

While one address leads to another cluster, the others get about 2 s to greet, where they got up to 10 s.
