# Behind a load balancer, a feed ended at the first node that lacked its place

## Who found it

The tester who built a control room from the manual, a model.

## How it showed

Half of the feeds ended with `compacted` at a replica that had just joined, though the voter had the place.

## Cause

The clients counted nodes by URL, and could not tell a balancer from a lone node.

## Fix

`hello` has `shared_by` when several nodes give the same client URL. The client dials that address again until as many differently named nodes have answered, or its timeout ends. Dialling every lone URL a fixed number of times would be slow for a single node, and still miss among many.

## Test

The protocol case "a feed asks each of the nodes that share an address", and `HintsTest`.

## Cost

A new optional field in `hello`. A balancer with affinity makes a true `compacted` wait for the timeout. Not measured.
