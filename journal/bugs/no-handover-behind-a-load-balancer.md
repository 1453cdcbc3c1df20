# There was no handover behind a load balancer

## Who found it

The tester of the clients, a model.

## How it showed

With all nodes at one URL, a stopping node's console was stale for its group's whole first evaluation.

## Cause

A forerunner went only to another address.

## Fix

If the address is shared, the forerunner dials it until another node greets, and the client then dials until that same node does. Each gives up after eight more tries.

## Test

The protocol case "behind a load balancer, the forerunner and then the client dial until they meet at another node".

## Cost

A few more connections in a handover. Among many nodes the client may still miss its forerunner, and is then stale as before.

## A later fault

Another model saw that a client dialled again only once. Leaving the wrong node closed the forerunner, which now stays until its overlap ends. The protocol case has a second wrong node, and was seen to fail in JavaScript without that fix.
