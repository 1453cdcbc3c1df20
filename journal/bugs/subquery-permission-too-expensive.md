# A subquery that was the only permission ran for a whole label

## Who found it

The tester of an earlier fix to permissions, a model.

## How it showed

`MATCH (l:Load) WHERE l.ref ENDS WITH '777' AND EXISTS { ... $auth ... }` got `too_expensive` over 200,000 loads. Release 0.3.0 served it.

## Cause

No filter may run before the permission, so the subquery ran for every load.

## Fix

Where a view would scan a label and test such an `EXISTS` first, `Grant` turns it round. The plan follows it outwards from the claims, and visits each vertex that it accepts once. It does so only
if the statistics put that at no more than four visits for each vertex of the label. Running the filter first again would have brought the leak back.

## Test

`CheapPermissionTest`.

## Cost

In one run on a busy machine, the read took 85 ms, and ten consoles' views of it took 84 MiB. A narrower subquery with a filter fell from 67 MiB to 5 MiB. A view holds all that the permission accepts, which is more
than 0.3.0 held. Commits have no statistics, so they still run the subquery for each vertex. So does a view whose subquery has several clauses or a search.
