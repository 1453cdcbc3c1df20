# One node of another cluster ended every group for good

## Who found it

The later tester of the clients and connectors, a model.

## How it showed

One of a client's two addresses belonged to another cluster. While its own node restarted, its groups ended with `wrong_cluster`.

## Cause

Both clients counted refusals, and not the nodes that gave them.

## Fix

Work is given up only when every known node has refused since the last greeting. [A later fix](recovered-cluster-never-refuses.md) limits the wait for a dead address.

## Test

The protocol case "one node of another cluster ends nothing while another may be of this one".

## Cost

After a restore, a client that knows an address where nothing listens is told only after its timeout. Speed was not measured.
