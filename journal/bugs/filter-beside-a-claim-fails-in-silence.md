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

If the other filter is inside a permission itself, the row still goes missing. That permission can't stand back, or the error would count for the rows that it hides. And if it doesn't, the error tells what its filter found.
Only refusing the form would close that. We have not, since it would refuse sound queries such as a subquery with `x.kind IN $kinds AND x.due < $before`.
