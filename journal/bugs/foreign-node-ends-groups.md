# One node of another cluster ended every group for good

## Who found it

The later tester of the clients and connectors, a model.

## How it showed

One of a client's two addresses belonged to another cluster. While its own node restarted, its groups ended with `wrong_cluster`.

## Cause

Both clients counted refusals, and not the nodes that gave them.

## Fix

Work is given up only when every known node has refused since the last greeting. A time limit was rejected, since any longer outage would bring the bug back.

## Test

The protocol case "one node of another cluster ends nothing while another may be of this one".

## Cost

After a restore, a client that knows an address where nothing listens stays `reconnecting`, with the refusal as a cause, and its groups stay stale instead of ending. Speed was not measured.
