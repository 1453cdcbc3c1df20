# New clients never stayed on a node of 0.7.0

## Who found it

A tester of upgrades, a model.

## How it showed

All clients that reached such a node first went on to others.

## Cause

It never says `stay`, which the clients took for a wish that they go.

## Fix

If `hello` lacks the feature `placement`, a client draws among the hints and the node itself.

## Test

`NodeDirectoryTest`, and `clients/js/test/placement.test.js`.

## Cost

None.
