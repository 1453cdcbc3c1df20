# A constraint stored rows that broke it

## Who found it
The testers of what a commit does and of a hospital's beds, both models, on 0.11.1.

## How it showed
`REQUIRE coalesce(l.start + l.span <= l.due, true)` passed every row with times, while a query found offenders. Without `coalesce` it refused every sound row. Joined strings and ordered lists did the same.

## Cause
A condition's operators gave null for all operands that they didn't know, and `coalesce`, `CASE` and `IS NULL` turn null into a value. The random test left those operands out on purpose, and had no `coalesce` around a test.

## Fix
From level 13, an operator gives null only where a query does. `OtherOperands` orders lists, joins strings and lists, and computes with durations. All else is `Undefined`, which passes through everything but a decided `AND` or `OR`, and breaks the condition with its cause.

Refusing all of these would have been shorter, but a cluster with such a constraint would then take no sound row after its upgrade. Our first fix did refuse sums with a named zone, whose rules may differ between releases, and a tester showed that very harm.
So those use Cypher's own sums and the library's rules, and a test fails if the rules change with no new level. The random test now allows no difference from a query.
An offender that is stored already stays, and a commit that touches it must mend or delete it. `restore --url` leaves out a condition that the data break, and prints its statement.

## Test
`ConditionsTest`, whose random conditions now have those operands.

## Cost
One rule of level 13. A row for which the query would fail is refused where `coalesce` let it pass.
