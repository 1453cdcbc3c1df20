# The query front end: one pass to a small tree, with every tie and error decided

## The problem

A console may resume on any node and get a delta against rows that another node sent. So a result must be a function of
the query, its parameters and the revision, down to the order of ties and the choice among errors. Cypher leaves both
open. Two evaluators must also agree on it, the incremental one and the naive one, and a client's text must not be able
to hold a thread or overflow a stack.

## The tree

| Option | Outcome |
| --- | --- |
| A tree that mirrors the syntax | Not built. Each evaluator would redo scopes, aggregate extraction and tie-breaking. |
| Eight clauses that each do one thing, with unique variables and explicit sort keys | Chosen. |

`OPTIONAL MATCH` and `CALL` are one clause, and so are `DISTINCT` and aggregation. Named paths, map projections,
deviations and percentiles are functions, so the view engine has no operator for any of them. The price is that the two
evaluators share the checker, and comparing them cannot find its faults. The TCK, and tests with written-out answers,
cover that. One such fault did occur: `stDev(x)` as a whole column gave its collected list. The query generator found it
by chance, through a type error further on.

## Which error a member shows

The least by (stage, message), where stages follow the text. "The first error met" depends on the plan. "The least
message of all" would make both evaluators agree on what flows on from a failed row, into aggregates and limits. With
stages, whatever flows on can only cause a later error, so it doesn't matter.

## Parsing

Cypher needs unbounded lookahead in three places: `(a)--(b)` against arithmetic, a comprehension against a list, and the
bar in `[x IN xs WHERE x:A|B | x]`. ANTLR can search ahead, but it keeps each search in a cache that never shrinks. We did
not build that version. A linear pass pairs the brackets and gives these tokens their own types, after which SLL
prediction is enough, with no second attempt.

Measured in a loop of 80,000 parses on one thread, after warm-up, on a shared and loaded machine:

| Text | A new text each time | The same text, with its parameter bound |
| --- | --- | --- |
| one hop, 111 characters | 22 to 24 µs | 0.1 µs |
| four hops with an aggregate, 245 characters | 76 to 85 µs | 0.2 µs |

So 320,000 members cost almost nothing with parameters, and 7 to 27 core-seconds if each inlines its own id. A cache
keyed by the tokens without their literals would cut that. It is not built.

## What we got wrong

- **Counting operands does not bound the checker.** `a < b < c` checks `b` twice, so nested chains double at each level.
  An operand limit stopped that for small operands, but with a 250,000-character string inside, the refusal took 6.2 s.
  The checker now counts the characters that it checks again: 13 ms.
- **Matching `ORDER BY` against grouping keys was quadratic.** It read each subexpression's tokens at every level: 5.6 s
  for a large list nested 45 deep. Long phrases now hash by their length: 0.7 s, no more than a flat list of that size.
- **A `RETURN` with no `ORDER BY` first sorted by its columns, always.** Four TCK scenarios failed, because they expect
  `WITH x ORDER BY x DESC LIMIT 2 RETURN x` to keep its order, as people who write Cypher do. A projection directly
  after such a `WITH` now takes over its keys. The order is not carried through a `MATCH` or an `UNWIND`, where Cypher
  promises none.

## Regular expressions

`java.util.regex` backtracks, and recurses on the input, so the same match could overflow the stack on one node and not
on another. RE2/J takes linear time, at the cost of backreferences and lookaround. It writes counted repeats out, so
their product is bounded before compiling.

## Fuzzing

Three million damaged queries (`ParserFuzzTest`, seeds 2 and 3, 1,500,000 inputs each) each gave a result from the naive
evaluator, or a refusal with a line and column.
