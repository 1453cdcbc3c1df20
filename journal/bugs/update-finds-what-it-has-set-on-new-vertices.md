# `abreast update` ignored later writes to what it had created

## Who found it
The tester of the connectors and tools, a model.

## How it showed
`CREATE (i:Invoice {number: COUNT { (:Invoice {customer: o.customer}) } + 1}) SET i.customer = o.customer` stored other numbers than one commit does, and exited with 0.

## Cause
All accesses to a new element but its creation were dropped, since another row must find it first. But a row may find it in the `CREATE` clause itself, if the rows keep their order.

## Fix
Those accesses count whenever any row may find a new element.
The tester of the tools, a model, then reached a new vertex over a merged edge, which is not always new and so didn't count. Finding any edge that the statement may create at a new vertex now counts too, except by that edge's own `MERGE`.

## Test
`BulkStatementTest.aNewElementThatAnotherRowCanFindMayNotChangeLater`.

## Cost
Such statements are refused.
