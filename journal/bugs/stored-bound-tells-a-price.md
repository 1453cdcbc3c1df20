# A stored bound told a hidden price

A query with no parameter had no barrier, on the guess that its caller has nothing to search with. But a caller can store a bound, as in a saved search, and another query of the same commit can fill the budget.
So `WHERE (l)<-[:OWNS]-(:User {id: $auth.sub}) AND l.price >= saved.least` told another tenant's price. A note of 7 MB on a hidden load also made such a write `too_expensive`.
Release 0.7.0 leaked only where the saved search was joined to the user.

A commit's queries now get their barrier with or without parameters. A comparison of two elements, other than `=`, waits for a permission with a subquery or a loop, and `point.withinBBox()` counts as a comparison.
Inside a permission's `AND`, such a comparison goes last.
None of the 626 texts of the workloads' groups gains a barrier by that, with all parameters made claims.

The tests are `TenantsTest.aCommitsFiltersWaitForThePermissionEvenWithNoParameter`, `aBoundThatTheCallerHasStoredWaitsForThePermission` and `aStoredBoundInsideAPermissionGoesLast`.
