# A grouping key's old name stayed bound in a subquery

## Who found it

The tester who built a control room from the manual, a model. Release 0.7.0 has it too.

## How it showed

`WITH DISTINCT n AS customer WHERE NOT EXISTS { (customer)<-[:TO]-(n:Invoice) }` took `n` for the customer. So a statement deleted the customers that had invoices. Reads and views were wrong alike.

## Cause

The checker kept a key under its old name, so that `ORDER BY n.name` works. A pattern then found that name bound. In Cypher it is a new variable there.

## Fix

`Scope` marks such names. An expression may read them, and a pattern that can define variables refuses them. Cypher's meaning would have changed the answer of a stored query in silence.

## Test

`RenamedKeyTest`.

## Cost

A query that meant the key by its old name in such a pattern gets `bad_query`, and has to use the new name.
