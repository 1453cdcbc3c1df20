# A watched query failed in a branch of CASE that it did not take

## Who found it
The tester of the rewriter, a model.

## How it showed
For `CASE WHEN own IS NOT NULL THEN own ELSE COUNT { ... j.pay / j.hours ... } END`, a read gave the row and the push had "division by zero". Only 0.9.0 has the bug.

## Cause
A map projection is a `CASE` of that form, so `Hoisting` took all the operands of any such `CASE` to be surely computed. The subquery of the `ELSE` went into a shared part, whose error counts.

## Fix
Only the test and the `THEN` count as surely computed.

## Test
`AssumptionsTest.aBranchThatIsNotTakenIsNotShared`, and the section `BRANCHES` of `CrossingsTest`, which also tries `coalesce`, `OR` and loops.

## Cost
None.
