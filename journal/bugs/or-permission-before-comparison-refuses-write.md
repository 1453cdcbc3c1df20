# A subquery for each row refused a write that had no flag

## Who found it

The model that was fixing the permissions of tenants.

## How it showed

A write on a few of 6,000 trucks, whose permission was a subquery under an `OR`, got `too_expensive`. 0.4.0 committed it.

## Cause

The subquery runs for every truck before the comparison. A commit follows edges in the order written, so each run listed all the user's depots and tried each.

## Fix

In a clause with a permission, when a hop has more than 6 edges and the hop that will close it has at most 4, only the edges that meet those are listed. They come in the same order, so no row changes.

## Test

`CheapPermissionTest.aSubqueryInAWriteStartsAtTheEndWithFewEdges`.

## Cost

Only feature level 5 changes. The subquery still runs for each row, and [has to](../permission-first.md#why-a-comparison-cant-go-first-and-stay-secret), so a label of some tens of thousands is still too much for a write. Speed was not measured.
