# A query ended on a value that was too large only on the way to its result

## Who found it
The tester of the fixes to views, a model. An unreleased fix had caused it: see [too-large-value-depends-on-the-plan.md](too-large-value-depends-on-the-plan.md).

## How it showed
A read of `range(coalesce(max(i.no), 0) + 1, $last)` gave five numbers, and every group that watched it ended with `too_expensive`.

## Cause
A pipeline refused such a value as soon as it was built. But a total with no keys gives its row for no input before the view's shared parts have come, and takes it back later.

## Fix
The pipeline counts these errors by their weights, apart from the others. It refuses only if one is left at the end of an advance that has all its parts and may share them.
The first idea was to stop sharing after the refusal. That would have missed the first pass of a ranking, which may find no row either, and so failed a read too.

A view that passes a time at which its rows change first takes the new data at the old time. No revision has that state either, so a refusal there now only makes it start over at the new time.

## Test
`AssumptionsTest.aValueThatIsTooLargeOnlyOnTheWayEndsNothing` and `ClockTest.aValueThatIsTooLargeOnlyBeforeItWasWrittenEndsNothing`.

## Cost
A query that does build such a value runs to its end, or to the limit on work, before it is refused.
