# An index found a hidden price

## Who found it

A model, while it fixed [a stored value](stored-value-finds-a-price.md).

## How it showed

A console that filled a write's budget learnt whether another tenant's load had a price. The work of a read told the same of a range or an order.

## Cause

Only a declared policy sealed its variables against indexes.

## Fix

A written permission seals the variables that are joined to it. A read with no parameter gets a barrier by the rule that policies have, and a flag waits if the caller picks a neighbour of its row.

We then compared 40 ordinary tenant queries on 200,000 loads with release 0.9.1. Sealing alone made many writes `too_expensive`, so these were added.

- A commit looks up `{ref: $ref, carrier: $auth.carrier}` in an index on both properties, which finds no other tenant's row.
- The comparison that first joins a row to the user, as `l.carrier = user.carrier` does, keeps its index.
- The ends of a search for best paths don't wait for that search, or it would run for every pair.
- A condition that only excludes rows, as `other <> user` does, seals nothing. It is seldom a permission, and sealing would scan the label.

## Test

`TenantsTest.aWrittenPermissionHidesValuesAsAPolicyDoes`. Its random reads no longer excuse the work of a range. `CheapPermissionTest.aWriteFindsOneOfATenantsManyRowsByAValue` holds the writes that must stay cheap.

## Cost

A read of one load by its `ref` goes through its carrier's 40,000 loads: 40,160 steps against 5. A statement that does so under `l.carrier IN $auth.carriers`, an `OR`, a subquery or two claims is now `too_expensive` at that size.
[No order is both secret and cheaper](../permission-first.md#why-a-comparison-cant-go-first-and-stay-secret), and only an index on the permission and the value together avoids that.

That cost was too high, and [a later fix](sealing-refuses-ordinary-writes.md) gave those statements their indexes back.
