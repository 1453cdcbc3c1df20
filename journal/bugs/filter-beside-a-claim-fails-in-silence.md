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
