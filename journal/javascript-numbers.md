# JavaScript's numbers

The problem: JavaScript has one kind of number, and Cypher two. JSON writes 12.0 as `12`, so a whole number was stored as an
integer. `t.tons / t.cap` was then 0 for 12 and 24, but 0.52 for 12.5 and 24.

| rule | verdict |
| --- | --- |
| `/` always divides as floats | no longer Cypher, and changes every stored query in every language |
| properties are doubles, and parameters as before | `count(t) / $days` still depends on whether `days` is whole |
| refuse a whole `number` until the caller says which kind it is | no silent change, but breaks every program, and only for some values |
| every `number` is a double, and a `bigint` is an integer | chosen |

The last is the rule of Neo4j's driver, which sends each `number` as a float and wants `neo4j.int()` or a `BigInt` for an
integer. Its best-known trap is that `LIMIT $n` then fails. So here a whole float is accepted at run time as a count or a
position. Accepting it wherever an integer is allowed was too wide: the compatibility kit requires `toBoolean(1.0)` to fail.
A literal such as `LIMIT 1.0` is still refused.

Vertex ids are not computed with, can't be doubles, and stay integers. Results give a `number` for both kinds, unlike that
driver's default, since pages want to print them.

What it costs: `add: { trips: 1 }` makes an integer counter a double, `toString()` of a whole number ends in ".0", and a
JavaScript mirror of the change feed writes integers back as doubles. Before, it wrote whole doubles back as integers.
