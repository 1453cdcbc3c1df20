# A comparison on a row one edge from the user went before the rest of its permission

## Who found it

A model. [The notes on permissions](../permission-first.md#what-remains-and-why) listed it as a choice that had been made.

## How it showed

With `(u)-[:WATCHES]->(l)<-[:OWNS]-(c {active: true})<-[:WORKS_FOR]-(u) WHERE l.price >= $least`, a console that filled a write's budget could tell whether a hidden price was above a number of its choice.

## Cause

`Lookahead` took one edge from the user for proof of ownership, and made no probe before a plain filter.

## Fix

From feature level 5 such a row is probed as one that is two edges away is.

**A row that an `=` joins to a claim kept the exception**, and [leaked in the same way](comparison-beside-key-tells-a-price.md). Many schemas repeat the tenant's key on every vertex of a pattern.
There the key is the whole permission, and a probe would make each group keep all of the tenant's rows to hide nothing. The text can't tell the two apart.

## Test

`TenantsTest.aRowThatOneEdgeJoinsToTheUserWaitsForTheRestOfItsPermission`, and three forms in `TenantQueries`.

## Cost

It is paid only where the pattern has a further tie to the claims beyond the row. With the pattern above, and a comparison that 20 loads pass:

| Loads that the user watches | A group, before | After | A statement, before | After |
| --- | --- | --- | --- | --- |
| 10,000 | 2 KiB | 1,210 KiB | fits | fits |
| 20,000 | 2 KiB | 2,421 KiB | fits | fits |
| 40,000 | 2 KiB | 4,886 KiB | fits | `too_expensive` |
| 100,000 | 2 KiB | 12,706 KiB | `too_expensive` | `too_expensive` |

Such commits take other steps at level 5. Speed was not measured.
