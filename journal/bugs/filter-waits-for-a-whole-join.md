# A filter waited for a whole join

## Who found it

The tester of permissions, a model. No release had it.

## How it showed

One `MATCH` found a load by its `ref`, and the same tenant's other loads at its depot. On 20,000 loads at 10 depots, the read got `too_expensive`.

## Cause

Under a written permission, an index answers a filter only if the plan would else make millions of visits. The estimate went by mean degrees, and a small label counts as at least 100 vertices. It said 391,000 visits for a join of 40 million, and 42,000 if the depot had no label.

## Fix

`Unsealing` takes the typical degree for a hop from a vertex that another hop has passed, since rows mostly come through hubs. Our first try compared the old estimate with the size of the labels, which failed for the depot with no label.

## Test

`CheapPermissionTest.aFilterDoesNotWaitForAJoinOfAllTheTenantsRows`.

## Cost

In such a join the index finds hidden rows too, as in 0.9.1, so time tells roughly how many have the value. A filter that no index answers still waits for the join.
