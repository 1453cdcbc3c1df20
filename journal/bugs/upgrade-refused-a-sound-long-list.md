# An upgrade refused a sound long list

## Who found it
A tester of the changes to views, a model.

## How it showed
0.10.0 had stored a list whose key, at both ends, was a subquery with `ORDER BY` and `LIMIT`. After an upgrade each use of its name got `bad_query`. The same check had begun to accept a union in which one branch compared only `$after`, and the other only `$until`. No release had either fault.

## Cause
[The check of stored lists](stored-list-with-two-keys.md) could compare two copies of a subquery only if they had nothing but patterns and projections. It also judged each branch of a union alone.

## Fix
`Outline` covers every kind of clause. Branches may have keys of their own only if none compares just one end. The error now says to name the key once with `WITH`.

## Test
`CallerTest.aStoredLongListIsServedOnlyIfItHasOneKey` and `branchesThatCompareOneEndEachHaveTwoKeys`.

## Cost
None that we know of.
