# A lower bound of minus infinity hid negative costs

## Who found it
The second tester of the live engine, a model.

## How it showed
With `WHERE r.km > $least COST r.km` and minus infinity as the bound, a read gave a route that was not the cheapest, and no error.

## Cause
A lower bound stands in for the cost in the search for negative edges. The test was that for costs, to which minus infinity is not finite and so not negative.

## Fix
Any term below zero makes edges suspect. Each suspect is then judged by its real cost.

## Test
`NegativeCostTest.aLowerBoundOfMinusInfinityHidesNoNegativeCost`, and `AgreementTest.theyAgreeWhereAShortcutMayNotHold`.

## Cost
None is expected. Not measured.
