# Hiding values from indexes refused ordinary writes

## Who found it

A model, while it fixed [an index that found a hidden price](index-finds-a-hidden-price.md). No release had it.

## How it showed

We ran nine forms of permission in ten kinds of request on real nodes, with 40,000 and 500,000 loads, beside release 0.9.1.
Most statements that found a load by its `ref` got `too_expensive`. At the larger size, so did reads of 50 such loads and some guards, and other guards took seconds. Single reads, pages and rankings were only slower.

## Cause

No filter's index could find rows under a written permission, so a query went through all of its tenant's rows for each value. A `none` guard also tested each row's permission, in case that failed.

## Fix

[No plan is both secret and cheaper than its permission](../permission-first.md#why-a-comparison-cant-go-first-and-stay-secret), so these queries must be refused or must let their work depend on hidden values. We serve them, and blunt the limit that told of that work.

- A commit uses a filter's index again. Such a query first uses up a slack that is drawn for each run, so it leaves the exact limit alone (`Veil`). An index on the claim and the value together still goes first.
- A view stays as it was, unless it would go through thousands of rows for each value, or millions in all (`Unsealing`).
- If only the user's claims or values can make a guard's permission fail, those are tested once, before the pattern (`ClaimGates`).

We did not give rejected rows a second, fixed allowance, since a caller could fill that one to the brim. Nor did we seek by the claim and the value for each branch of an `OR`, which can't serve a subquery.
The first veil covered only clauses with a barrier, and the test on two graphs showed that a later clause's permission needs it too.

## Test

`CheapPermissionTest.aWriteFindsOneOfATenantsManyRowsByAValue` and `TenantsTest.aFullBudgetDoesNotTellWhatRanBeforeThePermission`.

## Cost

Such a commit may take up to twice the steps and an eighth more memory, and near its limit it passes only sometimes. Its subject's share pays for all of its steps.

Time still tells roughly how many hidden rows an index found. So does the limit, if a caller can repeat one lookup until the difference is larger than the slack. A view's limit has no slack. A policy has none of these leaks.

A `none` guard whose permission can fail by a row's own value, as `l.public OR ...` can, still tests every row. That took about 1.5 s for 500,000.
