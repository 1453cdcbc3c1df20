# A long list trusted any use of sortsAfter

## Who found it
A tester of the clients, a model. It was not released.

## How it showed
With `sortsAfter($until, key)` in place of `NOT sortsAfter(key, $until)`, a list lost the last row of each page and gave no error. With a key that lacked its id, it lost the rows that tied with an end.
With a key of other values than `by` names, the client split and joined the same pages until its stack overflowed.

## Cause
A list that used `sortsAfter` was no longer compared with its uncut rows. That function leaves no key without a page, but only if the query gives it the right arguments.

## Fix
The list keeps the tail from before its last end, which the node already has, and compares that and its head with the pages. So each end is checked when the list grows past it, for one more page of rows.
Rows that lead to over 50 layouts in a row give the same error. A wrong comparison still went unseen if it lost a row [only later, at a middle end](list-lost-a-row-at-a-middle-end.md).

## Test
`pages.test.js` has the three mistakes.
