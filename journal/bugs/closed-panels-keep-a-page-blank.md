# A React page stayed blank after its heavy panels had gone

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The page's first group got `overloaded`. The user left the heavy screen, and the client kept asking for its panels, so the cheap header never showed.

## Cause

The provider changed nothing before the first state.

## Fix

A group that a node has refused for want of room starts over if it has a member that nobody wants. Our first form started over any group that had no state yet. A tester of the fix, a model, showed that this freed a query that was held back for killing a node, and slowed the first state of a page that keeps changing. The next tester showed that a page which had been live then stayed stale, since its new group also took in a panel that never fits. So it first takes back only what it showed.

## Test

Four tests in `react.test.js`.

## Cost

None.
