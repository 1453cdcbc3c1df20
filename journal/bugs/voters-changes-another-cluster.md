# `abreast voters` changed another cluster

## Who found it
The tester of the clients, the connectors and the operator's tools, a model.

## How it showed
A new cluster's `--client-url` was a load balancer that still led to the old cluster. `voters remove`, given a follower of the new one, removed a voter of
the old one, and printed "Done".

## Cause
The command sent the change to the leader's client URL, because nodes before 0.5.0 don't pass it on.

## Fix
It sends the change to the node whose status it has just checked, which passes it to the leader over a link between peers.
Naming the cluster in the request was not needed, and earlier releases would refuse that field during an upgrade. No other command sends a change to a URL from a status.

## Test
`OperatorTest.aChangeOfVotersGoesThroughTheGivenNodeAndNotTheLeadersClientUrl`.

## Cost
For a cluster of 0.4.0 or earlier, `--url` must name the leader.
