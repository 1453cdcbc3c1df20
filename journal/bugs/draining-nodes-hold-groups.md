# Nodes that shut down put healthy groups on hold

## Who found it

The tester of the fixes to the clients, a model.

## How it showed

After three of four replicas got SIGTERM, up to 21 of 100 groups stayed stale for 10 s on a healthy node. No release had this.

## Cause

A draining node greets and closes at once. The rule of client-carries-fatal-query.md took two such greetings for two nodes that the query had killed.

## Fix

A close with code 1001 doesn't count toward that rule. The rule of half a second still applies to it, as in 0.4.0.

## Test

The protocol case "nodes that shut down one after another put no blame on a query", in both clients.

## Cost

None known.
