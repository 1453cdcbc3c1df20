# A stored value found a hidden price

In `WHERE l.price = saved.price AND any(c IN $auth.carriers WHERE c = l.carrier)`, the `=` joins `saved` to the row, so it counted as part of the permission. Being cheap, it went first, and the work told whether a hidden load had the saved price.
A loop over saved values did the same, and in a commit so did any comparison that was written before a cheap test of a claim. Release 0.7.0 did not leak by the first form where it scanned the label.

A barrier now has a rank for each comparison in a permission. They follow the tests of claims, in the order in which they lead away from the user. That order also holds when a declared policy applies to the same clause.
Inside a permission's `AND`, an `=` goes after the claims and before other comparisons. None of the 626 texts of the workloads' groups gains a barrier, with all parameters made claims.

Two other ways were weighed and not built. Putting `=` among the second conditions would let a stored bound overtake `l.carrier = user.carrier`, which is a permission itself.
Forbidding its index would turn joins into scans. So with 3,000 loads an index still tells whether one has the price, as it does in 0.7.0. That was [closed later](index-finds-a-hidden-price.md).

The test is `TenantsTest.aValueThatTheCallerHasStoredWaitsForThePermission`.
