# A long list went blank when its parameters changed and changed back

## Who found it

The tester of the clients, a model.

## How it showed

A letter was typed and deleted within one round trip.

## Cause

The list forgot the layout whose modify was under way.

## Fix

It keeps every layout that the group is about to have. A listener that calls `loadMore` now also hears of that only after it has returned, so it cannot draw the older state last.

## Test

`pages.test.js`.

## Cost

None.
