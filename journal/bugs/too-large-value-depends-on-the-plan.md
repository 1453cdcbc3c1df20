# Whether a value was too large depended on the plan, so a push differed from a read

## Who found it
It was known from reading. The tester of the operators and indexes, a model, showed it.

## How it showed
`COLLECT { ... }[..3]` over 18 million characters gave rows in a push. After unrelated vertices were made, a read at the same revision gave `query_failed`.

## Cause
Rules and screens spare a plan from building some lists, and estimates decide whether they apply. The error of a list that was built counted as the member's result, except under a screen.

## Fix
A view or a read that fails by such a value always ends with `too_expensive`, which is no result. Commits keep `query_failed`.
A permission that builds such a value still only rejects its row.

## Test
`AssumptionsTest.aValueThatIsTooLargeIsNoResult`.

## Cost
The whole read or group now ends, where one member used to fail and come back by itself.
