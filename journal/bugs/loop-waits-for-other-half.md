# A loop waited for the permission of the query's other half

## Who found it

The tester of an earlier fix to permissions, a model.

## How it showed

A read paired loads with trucks, each with a permission on its own depot. With a regular expression or a loop as the loads' filter, it got `too_expensive`. Release 0.3.0 served it.

## Cause

A costly condition waited for every vertex that is nearer to the claims than its own, which included the trucks' depot. With no label, that can only be reached through the trucks, so all pairs were built first.

## Fix

It no longer waits for a vertex whose hops lead only into another half, and not to its own row or to a vertex with an id.

## Test

`CheapPermissionTest`.

## Cost

Such a vertex is now checked first only if a [probe](admitted-leaks-tell-a-price.md) can afford it. Commits change only at feature level 4. Speed was not measured.
