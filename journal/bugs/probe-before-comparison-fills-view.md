# A probe for each row filled a view that had no flag

## Who found it

The model that was fixing the permissions of tenants.

## How it showed

A group on the heaviest of 400,000 loads, with a permission on the depot that each came from, got `too_expensive` for its memory. 0.4.0 served it.

## Cause

The comparison waits for a probe of the depot, and a view keeps a subquery's state for each probed row.

## Fix

If the probe is one hop that leads to about one vertex, and that hop is the plan's next move anyway, the conditions wait for the move and no probe is made. The far vertex is read only for the rows that pass them.

## Test

`CheapPermissionTest.aPermissionOneEdgeBeyondEachRowTakesNoMoreMemoryThanItsHop`. Two forms in `TenantsTest` check that nothing shows.

## Cost

The group takes 56 MiB of the 85 that it may, where the same query without claims takes 216 KiB. So a group over many more rows is still refused, and [has to be](../permission-first.md#why-a-comparison-cant-go-first-and-stay-secret). Speed was not measured.
