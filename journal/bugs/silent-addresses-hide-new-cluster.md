# Silent addresses hid that the cluster had been replaced

## Who found it

The tester of the clients, a model.

## How it showed

A group stayed stale for ever, where it should have ended with `wrong_cluster`.

## Cause

As in silent-hints-starve-named-node.md. Besides, the verdict needs a failed dial of each address after the timeout, and those took 10 s each.

## Fix

The same choice of address, and once the timeout has passed since a refusal, the wait for a greeting is 2 s (foreign-address-starves-slow-link.md has the first attempt). Counting dials that failed before the timeout was rejected, since a node that came back in time could then be given up.

## Test

The protocol case "silent addresses do not hide that the cluster was replaced", in both clients.

## Cost

Each address gets only 2 s to greet in the last round before the verdict, where it got up to 10 s.
