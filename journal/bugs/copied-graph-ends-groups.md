# A replica that copied the graph ended its joins

## Who found it
The second tester of the live engine, a model.

## How it showed
After a stage of 40 MiB a replica copied the graph afresh, and a join by `email` ended with `too_expensive`.

## Cause
The new graph has no indexes, and views started over on it at once.

## Fix
As in [idle-index-ends-group.md](idle-index-ends-group.md).

## Test
Those of that fix.

## Cost
That of that fix.
