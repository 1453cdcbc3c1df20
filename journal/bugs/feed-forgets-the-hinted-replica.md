# A feed ended with `compacted` while a hinted replica with its history was paused

## Who found it

The tester of a fix, a model.

## How it showed

A consumer named the voters and read from the replica, which paused for 8 s. All five feeds ended within 5 s.

## Cause

The search read the known addresses afresh each time. Each greeting replaces the hints, and they leave out a silent node.

## Fix

A feed remembers the node that gave its last revision and every address known since, and the search asks all of them.

## Test

The protocol case "a feed waits for the node that served it, though no hint names it any more".

## Cost

If such a node is gone for good, a true `compacted` takes the client's timeout. Not measured.
