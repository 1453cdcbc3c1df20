# A view with many unions stopped all of a node's pushes

## Who found it
The tester of row views, a model, by reading which steps count their work.

## How it showed
A watched query started from an id, called 18 subqueries that were each a `UNION ALL` of four constants, and then rejected every row. Once a write let it past its first condition, another client's group got no push in the 25 s that we waited. On 0.9.3 that push took 0.1 s.

## Cause
Work is counted where a view reads the graph, unwinds a list or keeps a row. These rows did none of that, so one step went through 69 billion of them with no limit and no chance to stop.
Both strategies had the fault, and the second showed only once the first was fixed. The operators of 0.9.3 kept each `CALL` as a step with state, whereas they now hand a row straight to its branches.

## Fix
In a row view, a union counts its further branches for each row. The operators do so for each union after a plan's first, so the query gets `too_expensive`.

## Test
`RowViewTest.theRowsThatUnionsMultiplyCountAsWork` and `HiddenWorkTest.theRowsThatASeriesOfUnionsMakesOfOneCountAsWork`.

## Cost and what is left
The operators can't stop inside such a row, so it holds its thread until it passes the limit on one row's work.
