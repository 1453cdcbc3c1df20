# A route hid a negative cost that came from another vertex

## Who found it
The second tester of the live engine, a model.

## How it showed
With `COST r.km + coalesce(t.bonus, 0)`, a view and a read showed a route where a negative cost had to fail the query.

## Cause
A search splits its cost into terms, to tell which edges may be negative. The whole cost read `coalesce(t.bonus, 0)` from one slot that the truck's lookup derived.
The term `t.bonus` read another slot, which no step was asked to fill.

## Fix
A search requires the slots of its terms too.

## Test
`NegativeCostTest.aTermThatALookupDerivesCanMakeACostNegative`, and `AgreementTest.theyAgreeWhereAShortcutMayNotHold`.

## Cost
A write to such a term searches again even if the cost stays. Not measured.
