# A React page stayed stale for a panel that never fits

## Who found it

The tester of the fixes to permissions, views and React, a model.

## How it showed

One panel waited for room, and another's query ended the group. The good panels then stayed stale for good.

## Cause

The next group took in every panel that was wanted, and showed nothing until it had them all.

## Fix

The panels that had no rows when the group ended are added after the others are shown. Waiting only for the panels that had rows would have blanked one whose parameter changes meanwhile.

## Test

`react.test.js`, "a group that ends first takes back what it showed".

## Cost

Such a panel gets its rows one round trip later.
