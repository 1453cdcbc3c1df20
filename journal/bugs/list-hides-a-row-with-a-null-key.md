# A long list said that it was whole without a row

## Who found it

A tester, a model.

## How it showed

One of 100 rows lacked the property that sorted the list. The list ended with 99 rows, `hasMore` false and no error.

## Cause

Such a row compares with no page's end, so only a member with no ends can see it.

## Fix

Near its end, a list also watches itself uncut, and gives an error if that has more rows. Its last rows wait for that member, so `hasMore` stays exact. A first try marked that state stale instead, but it still said that there were no more.
Watching the uncut start at every page was turned down, since it would take away what pages save. So a row that belongs within the rows shown is missed until the end is reached, and lists of 10,000 rows or more are not checked.

## Test

"a list whose last key is null" in `clients/js/test/pages.test.js`.

## Cost

A list that is read to its end is sent and kept twice.
