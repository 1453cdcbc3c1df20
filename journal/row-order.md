# Row order: hidden sort keys, kept only where something can see them

## The problem

Rows in the engine are a bag, and 0.2.0 carried an `ORDER BY` only into the next `WITH` or `RETURN`. Neo4j runs rows
through its clauses one after another, so people write `ORDER BY ... WITH DISTINCT x LIMIT 100`, or `UNWIND` a ranked
list, and expect the order to last. Such queries kept other rows here, with no error.

## Options

| Option | Outcome |
| --- | --- |
| Number the rows at each `ORDER BY` | Not built. One new row renumbers all the later ones, so a change would cost as much as the result. |
| Carry the sort keys as hidden variables | Chosen. A row's keys depend on that row alone, so every operator stays incremental. |

`UNWIND` adds its element's position as a key, `CALL` yields its subquery's keys, and `UNION` the number of the part.
Grouping is the one step that needs state: a group takes the keys of its first row, and must hold the keys of the others
in case that row leaves. So the checker first walks the clauses backwards, and keeps an order only where a `LIMIT`, a
`collect()` or the result can see it.

`MATCH (n) UNWIND n.tags AS t RETURN t, count(*)` would still have held every row, for an order of groups that depends on
an arbitrary order of `n`. An aggregate therefore drops an order that starts from unordered rows. `DISTINCT` keeps it,
since with one `n` it is the list's order, and the checker can't always tell that there is one.

## What is still different from Neo4j

Two equal rows have equal keys. If both are then unwound, their elements come as 1, 1, 2, 2, not 1, 2, 1, 2. A later
`ORDER BY` breaks its ties by the columns, not by the earlier order.

## Planning's limit

A variable that holds the clock is compiled again at each use, so a long expression that was used 4,000 times filled the
heap. Limits on each cause would have missed the next one. Planning now charges one meter for what it walks and builds.
