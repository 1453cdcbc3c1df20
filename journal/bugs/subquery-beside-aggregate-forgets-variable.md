# A subquery beside an aggregate matched the whole graph

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

`MATCH (c)-->(o) RETURN c.id, [count(o), [(c)-[:WROTE]->(m) | m.id]]` listed every customer's notes.

## Cause

The scope of a column with an aggregate had only the grouping keys, so a pattern took `c` for a new variable.

## Fix

The other names stay reserved in that scope and its subqueries, and any use of one is refused with `bad_query`, as in Neo4j. A `WHERE` or `ORDER BY` after the aggregation may still define such a name anew: `WITH c, count(o) AS n WHERE EXISTS { (c)-->(o) }` is ordinary Cypher.

## Test

`RefusalTest`, and `AnswersTest` for the forms that stay legal. `EditionsTest` replays such a statement at level 2.

## Cost

Stored definitions of this form are refused when they are used. Commits follow the fix from feature level 3. Speed was not measured.
