# A forerunner stayed at a node that was stopping too

## Who found it
The tester of the clients, a model.

## How it showed
Behind a load balancer, the node that was preparing a console's group got SIGTERM. The client moved there all the same, and was then stale for a whole evaluation on a third node.

## Cause
Neither client's forerunner heeded `stopping`.

## Fix
It takes that message for the loss of its connection, and dials again if the client is still waiting. In JavaScript the next dial would have left out the groups that were ready, so those are now counted apart.

## Test
The protocol case "a forerunner whose node stops too takes all the groups to another" failed before in both clients.

## Cost
None.
