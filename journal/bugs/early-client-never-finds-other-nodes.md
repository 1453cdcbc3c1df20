# A client that connected before its node had a leader never failed over

## Who found it

The tester of the libraries, a model.

## How it showed

After a power cut, clients that reached the first voter to return tried only its address when it was later killed.

## Cause

Other nodes were named only in `hello` and in refusals, and a node that has not heard from a leader knows none.

## Fix

A connection that has been told of no other node gets `nodes` in an `alive`, within about a second of the node learning of one.

## Test

`HintsTest`, and the protocol case "nodes that are named after the greeting are used".

## Cost

A new optional field in `alive`. Such connections are visited each second, and not every ten. Not measured. A client is still not told when every node that it has heard of is replaced.
