# The permission comes first

The aim is that the values in rows which a query's permission rejects decide nothing that a console gets.

## Why not put `too_expensive` off like an error

That was the first idea, and it was not built. It hides only the limit on one row. The limit on all the work stays, and in the log it is exact: a caller who fills the budget to
the brim with rows of its own learns of a single step more. So even a cheap filter must not run on a hidden row, and the test compares work as well as answers.

## What was built

- The checker marks what each clause trusts: claims, and variables that come from them. That is part of the tree, so shared parts and the log get it too.
- `Ties` joins a clause's variables by its hops and conditions. A condition waits for the variables between its own and the claims. A plan that goes outwards
  from the user has those bound already, so it is as it was.
- Ordering the conditions is not enough in a view. A lookup decodes, keeps and computes all that later steps want, `RETURN` included. So `Clearance` keeps
  a vertex that is not yet accepted as a plain value, and a later visit reads it.
- The test found a wrong guess: two branches that wait for each other had one rank, so the load's filters ran beside the role's. A branch that only rejects now goes first.
- Tracing the way to each of 900 variables took 6 to 10 s on a busy machine, which the log can't afford. Past 32 variables in a clause, every condition waits for all of them.

## What remains, and why

- **Counts.** A plan has to come to a row to reject it, so the number of rows shows in time and total work. An index narrows that number to the rows with a value or in a range.
  Refusing the index would make `(l:Load {ref: $ref, carrier: $auth.carrier})` read all of a carrier's loads, which a commit's budget doesn't allow.
- **The permission's own operands** are read on hidden rows, since nothing else can tell that they are hidden.
- **A side branch that ends at a named vertex with no id** can't be told from a second half of the query, as in `(d)<--(l {late: true}), (d)<--(t {idle: true})`. If each waited for the
  other, the product of both would be built before either was filtered. So only costly conditions wait for it, and only if it is nearer to the claims than their own row
  (see [the bug](bugs/auth-query-builds-product.md) that waiting for more caused). A plain comparison on a row that only such a branch rejects can
  show in the total work, to a caller who fills the budget exactly.
- **A second permission in a subquery** that doesn't read a claim itself can't be told from a costly filter, and running those first made [ordinary queries fail](bugs/auth-subquery-runs-before-filter.md).
  For the same reason, a flag is tested before a subquery that is the only permission.
- **Permissions under an `OR`, and values that mix claims with parameters,** are [handled only in their common forms](bugs/trusted-too-early-tells-values.md).
- **A negative cost** on an allowed step could make a path cheapest from any distance, so no answer is right without looking at it.
