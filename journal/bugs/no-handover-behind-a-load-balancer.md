# There was no handover behind a load balancer

## Who found it

The tester of the clients, a model.

## How it showed

With all nodes at one URL, a stopping node's console was stale for its group's whole first evaluation.

## Cause

A forerunner went only to another address.

## Fix

If the address is shared, the forerunner dials it until another node greets, up to eight more times. The client then takes over that very connection, presents its current token there, and resumes its groups. It ends the forerunner's a second later.

At first the client dialled until it met the same node. Among twelve nodes it often missed, and a third node evaluated its groups. More dials would have multiplied the connections while a node stops.
Ending the forerunner's groups first was turned down, since a view does not always outlast its last group.

## Test

The protocol case "behind a load balancer, the forerunner dials until it meets another node, and the client takes its connection", which was seen to fail in JavaScript, and the two after it.

## Cost

For a second, that connection carries each group twice. If the node has no room for both, the client dials again and may reach another node.
