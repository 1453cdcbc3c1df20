# A filter beside a claim failed in silence

## Who found it

The tester of the engine, a model.

## How it showed

`l.owner = $auth.sub OR l.price / l.tons > $least` divided by zero on one of the caller's own loads, which just went missing.

## Cause

A whole condition that read a claim was a permission, and all its errors only rejected the row.

## Fix

`InnerFilters` marks each part that reads no claim, and only rows that another permission has allowed. Its error passes through the permission around it.

The first idea was to count the error of any part with a parameter. But `l.owner = $auth.sub OR l.code = toLower($code)` is a permission in both halves. A caller could make it fail for all rows,
and would get an error exactly if a hidden row passed another filter. So beside another filter, such a part still only rejects.

## Test

`FailingPermissionTest.anErrorOnARowThatIsAllowedStillCounts`, and the test after it for the errors that must not count.

## Cost

A query that lost such rows now gives `query_failed`.

## Beside another filter

That exception was a wrong answer too. The error now counts, and each other filter accepts a row whose permission has failed, so the error tells nothing of that filter.
Those filters lose their indexes, and no longer protect the test from rows that it fails for. `FailingPermissionTest.anErrorThatTheCallerCausesCountsWhateverTheBound` shows it.

If the other filter was inside a permission itself, or on a chain's edges, the row still went missing. Such a filter can't stand back. The error now counts there too, and
[`define` refuses the form](filter-runs-before-a-further-subquery.md) where that could tell of a hidden row. We had feared to refuse a subquery with `x.kind IN $kinds AND x.due < $before`, but those are plain filters, and need no refusal.

While we were there, we found that `l.public AND l.price / l.km > 1` failed for a row whose flag was null, and which was therefore hidden. Its error now counts only if the flag holds.
`anErrorOnARowThatIsAllowedStillCounts` has three more cases, and the test of the errors that must not count has one.
