# A long list showed tied rows out of order

## Who found it
The tester of the clients and the operator's tools, a model.

## How it showed
A list with `ORDER BY score DESC, id` had 110, 111, 1 where a read had 110, 1, 111.

## Cause
If a query compared the columns of `by`, only its first and last ends were checked, whatever its `ORDER BY` said.

## Fix
That shortcut now needs an `ORDER BY` of just those columns, all in the direction of the comparison. Any other list has every end checked.

## Test
`pages.test.js`, "the text shows that a key follows ORDER BY".

## Cost
Such a list has one more member for each page.
