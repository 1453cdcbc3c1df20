# A repeated lookup tells a price

This is open. It can't be closed for every written permission while ordinary tenant queries are served, but it can be narrowed.

## Who found it
A model, while it [gave writes their indexes back](sealing-refuses-ordinary-writes.md).

## How it shows
A console calls `UNWIND $prices AS price MATCH (l:Load {price: price}) WHERE l.public OR l.carrier = $auth.carrier SET ...` with one price 3,000 times.
It gets `too_expensive` only if hidden loads have that price. The script is `tenants/repeated-lookup-tells-a-price.js` among the known issues.

## Cause
The index on the price finds hidden loads, and rejecting each takes steps. The slack that hides a few such steps is no larger than the limit, and a caller can multiply the difference until it is.

## Why no plan closes it
Take a statement that finds a load by a value, under a permission that can only be tested row by row, such as `any(c IN $auth.carriers WHERE toLower(l.owner) CONTAINS c)`. We want three things.

1. It is served when few loads have the value, however large the label is. Release 0.9.1 does that, and programs rely on it.
2. Its answer is right, and the work of a commit has some limit.
3. Whether it is served doesn't depend on the values of hidden loads.

Let one load have the value in graph A, among more hidden loads than the limit allows testing. Let graph B be the same, except that every hidden load has the value too. The console sees the same loads in both.
By 1, the statement is served in A, so by 3 it is served in B. There, it can't have tested every load that has the value. Change an untested one so that the permission accepts it. The run reads the same data, gives the same answer, and misses that load, against 2.

Chance doesn't help. A run that tests only a small part of B's loads almost always misses the changed one, so B must almost always be refused, while A is almost always served.
Nor does a separate allowance for rejected rows, or a deadline in the place of steps, since the argument holds for any limit.

The argument needs a permission that no index answers, and a label that is too large to go through. It doesn't cover the script itself, whose label is small and whose permission is simple.

## What was left to try
Neither of these has been built. Each narrows the leak, and neither ends it.

- Look each value up once in a statement, and remember which loads the permission rejected. Repeating a guess would then gain nothing, and a difference would show only where tens of thousands of hidden rows have the guessed values.
  That holds only while the permission reads nothing else of the outer row, and no write comes between the lookups. A caller could still repeat a guess through overlapping ranges or many statements.
- Give each branch of an `OR` its own index, on its flag or claim and the value together, as an equality with a claim already has. That finds no hidden row, so it would close the script's form.
  It takes an index for each branch, and can't serve a subquery or a computed test.

A declared policy gives up the first of the three wishes instead. No index answers a filter under it, so it tells nothing, and such a statement is refused if the policy finds too many rows.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. A console now needs a policy, and `TenantsTest.aPolicyHidesValuesFromIndexesAndStoredFilters` has this form under one.
