# An optimistic edit showed on the rows of other parameters

## Who found it

The tester of the libraries, a model.

## How it showed

A load was added to truck 17, and the panel turned to truck 18 before the commit ended. Truck 18 listed the load, marked live.

## Cause

`useQuery` kept its edits across a change of parameters, and applied them to whatever rows it showed.

## Fix

An edit remembers the client and the member of the render that gave `optimistic`, and applies only to that member's rows. The hook now tracks which member its rows are of, since the old ones stay for a moment, stale.

## Test

"an optimistic edit shows only on the rows of the parameters that it was made for" in `react.test.js`.

## Cost

`optimistic` is a new function whenever the query or its parameters change. Speed was not measured.
