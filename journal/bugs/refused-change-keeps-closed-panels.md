# A React page kept the room of panels that had gone

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A move to a cheap screen got `overloaded` each second for good, with no error and no cause.

## Cause

The provider sent the new members and the drops in one modify, which a node refuses whole.

## Fix

After `overloaded`, the drops go first. That alone failed on a real node, which refuses a modify that leaves no member, so such a group is closed and opened anew. Both clients also show the refusal as the cause in their connection state.

## Test

Two tests in `react.test.js`, and a protocol case in `connections.json`.

## Cost

On a full node, a panel whose parameters change shows no rows for a moment, in place of its old ones.
