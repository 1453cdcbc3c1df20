# A `none` guard held when its permission failed

## Who found it

The tester of the leader's decisions, a model. It was never released.

## How it showed

A named write booked a shift unless a `none` guard found one in the caller's depot. When the condition on `$auth` failed for the very shift that was there, the booking went through, in two cases:

- The guard was long, so the leader's views decided it. With 10 shifts it was refused, and with 20,000 it held.
- The permission stood in a loop, as in `any(d IN $auth.depots WHERE s.at = $at AND d = toLower(s.depot))`.

## Cause

From feature level 7, a permission that fails rejects its row. A commit's own evaluator noted such a row, but only where a whole condition had failed. A view notes nothing. And a loop's permission is
first tested in a copy of the loop that turns a failure into false, so the condition itself never ran.

## Fix

The view of a `none` guard that reads claims is planned strictly: its permissions fail it, as in 0.7.0. Any error of that view gives `guard_failed`, as a short guard does, and names no cause.
In a commit, an element for which the copy fails goes on to the loop itself.

We first counted every failure of the copy as doubt. That would have refused guards whose loop skips the element, such as a grant of another kind, and 0.7.0 lets those hold.

## Test

`GuardConsoleTest.aNoneGuardWhosePermissionFailsHoldsNeitherInAViewNorInACommit` and `anElementThatItsLoopSkipsLeavesNoDoubt`.

## Cost

Such a view is not shared with consoles that watch the same query. In both cases, `guard_failed` can tell that a row with a failing permission has passed the caller's filters, as `query_failed` did in 0.7.0.
