# A total in a CALL hid other tenants' bookings

The `some` guard `CALL (d) { MATCH (d)<-[:AT]-(l:Load) RETURN count(l) AS n } WITH d, n WHERE n < d.capacity` was accepted with no mark. It counted only the console's
own loads, so it held for a full depot. No release had this.

`Sealing` looked for a test of a total only in the total's own block. It now also looks at the outer clauses that take that block's rows, and counts a later `SKIP` as a test.
The test is `ObjectionTest.aGuardThatTestsATotalOfHiddenRowsHasToSeeAll`.
