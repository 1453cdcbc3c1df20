# A join that was opened before its data ended when the data came

## Who found it
The second tester of the live engine, a model.

## How it showed
One commit brought 20,000 customers and 2,000 orders, and the waiting group ended with `too_expensive`.

## Cause
A name that the graph lacks gets no index, so the view scanned the customers once for each order.

## Fix
As in [idle-index-ends-group.md](idle-index-ends-group.md).

## Test
Those of that fix.

## Cost
That of that fix.
