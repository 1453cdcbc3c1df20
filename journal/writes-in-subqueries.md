# Writes inside CALL, and three costs of other people's queries

## The problem

Of 1,248 queries from the tests of Neo4j's GraphQL library, 1,247 begin with `CYPHER 5`, 214 write inside `CALL { }`, and 145 fail on purpose through APOC. All were refused.

## A call is a write

| Option | Why not, or why |
| --- | --- |
| A new kind of clause | Every planner and rewrite of views would have to know a clause that no view can have |
| Rewriting it as plain clauses | A call runs for one row after another, and plain clauses run for all rows at once. Aggregates and limits inside it would change their meaning |
| A new kind of write, which holds clauses and writes of its own | Chosen. A statement is the same thing at the top, so one class runs both. The pass that adds policies comes to it as to any write. A `UNION` that writes is such a call with several branches |

`fail()` is an ordinary function that always fails, so the rules for errors already say when it counts, in views too. APOC's two spellings are turned into it. Its message is cut to 200 characters, because a view keeps an error for each failing row.

A stored definition with any of these forms waits for feature level 12. A search of its text would have held back old definitions that only have such a word, so the parser tells.

## The costs

**A chain that meets a hub.** A view that met 364 edges at one step was planned again with that fan-out at every step. The square made the other direction look cheaper, so it walked the chain from all vertices.
Our first guess was that the planner underrated the scan, and mending only that left the count at 542,767 steps. A fan-out that was met now counts once, and a scan's later steps count hubs if the chain has no direction.

**An unwound list.** `WITH $list AS l UNWIND l` kept the list in each row that waited at a later lookup, and each was charged for it. Counting a shared object once would also have covered computed lists. But rows are hashed by content, and only the charge for memory bounds that work.
So the rewrite binds a parameter after the `UNWIND` instead. A list that the query computes and also returns is still charged for each element.

**An id with no label.** A statement now tries the id under each first label, where it would otherwise scan. A key for "this id came, under any label" would have cost every creating commit. The look-up reads the key that the scan did, so it runs again if any vertex is created just before it.
