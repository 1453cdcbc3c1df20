# One refused query took the rows from other components for a moment

## Who found it

The tester of the clients, a model.

## How it showed

A sound list rendered 40 rows, then none with no error, and then 40.

## Cause

The group halved its additions to find the faulty one, but dropped all old members with the first half.

## Fix

It drops them with the last addition, unless the group would pass 1,000 members.

## Test

"panels keep their old rows while the provider looks for a faulty query" in `react.test.js`.

## Cost

None.
