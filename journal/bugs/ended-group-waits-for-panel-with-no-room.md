# A React page stayed stale for a panel that never fits

## Who found it

The tester of the fixes to permissions, views and React, a model.

## How it showed

One panel waited for room, and another's query ended the group. The good panels then stayed stale for good.

## Cause

The next group took in every panel that was wanted, and showed nothing until it had them all.

## Fix

The panels that a node has refused for want of room are added after the others are shown. Our first form put off every panel that had no rows. A tester of the fix, a model, showed that this blanked a panel whose parameter had just changed.

The same tester found that the page still waited if that panel's parameter changed just after the group ended. [A later fix](group-ends-while-an-unfit-panel-is-added.md) covers that.

## Test

`react.test.js`, "a group that ends first takes back what it showed" and "a panel whose parameter has just changed".

## Cost

Such a panel gets its rows one round trip later.
