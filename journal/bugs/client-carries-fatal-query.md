# A client carried a quickly fatal query from node to node

## Who found it

The tester of heavy loads, a model.

## How it showed

A third replica died half a second after the second.

## Cause

A request was held back only if the lost node had worked on it for half a second.

## Fix

It is also held back once two different nodes in a row are lost before they answer it. One quick loss can't be told from an ordinary crash or restart, whose failover must not wait, so a query that kills within half a second can still take two nodes before the first wait.

## Test

Two protocol cases in `connections.json`, in both clients. The script no longer had a query that kills a node, so it was replaced by one that kills the node itself.

## Cost

A request that is in flight on two nodes in a row as they stop waits 10 s.
