# `CALL { } IN TRANSACTIONS` ran several rows together

## Who found it
Two testers, both models. One had constraints and bulk updates as its part, and the other built a control room from the manual.

## How it showed
`CALL (c, i) { SET c.seq = c.seq + 1 SET i.no = c.seq }` gave a customer's four invoices the number 4. A body that tested the stock picked three parts from a stock of two.
A truck and a van with one id got the same serial number.

## Cause
The body was written out as plain clauses, with one statement for each id. Each clause then finished all rows of that id before the next began.

## Fix
A body that only writes goes inside a `FOREACH` of one element, which finishes a row before the next. One that also reads gets a statement for each first label and id.
It is refused unless each leading vertex has one row, by the text or by the data, or the rows can't affect each other.

## Test
`RandomUpdatesTest` notes the order in which a call took its rows, and compares it with one commit for each row in that order.

## Cost
The update that picks from the stock is now refused. Running it would need writes inside a subquery, which statements don't have.
