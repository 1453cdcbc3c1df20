# The permission comes first

[Policies and one barrier](policies.md) have replaced this design, except in the replay of old logs.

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

## Probes, and the permission in an `OR`

Waiting is the wrong tool for a permission that lies beyond the row: if it turns out to be a second half of the query, waiting builds a product. From feature level 4 the planners
[probe](bugs/admitted-leaks-tell-a-price.md) it instead. They ask whether the rest of the pattern has any match under its ties to the claims, which adds no row.

- The first design told a permission from a second half by the text: the number of hops, and whether the filter was costly. On paper each such rule made some ordinary query pay for a wide probe
  on every row. Width itself tells them apart, since a load has one owner and a depot has many trucks. It is a count, which may show. A commit gives up after a fixed number of edges, and a view goes by its statistics.
- With 16 edges for each row, some generated writes that paired 750 loads with trucks no longer fitted a commit's budget. So a commit allows 4.
- The probe is not in the checked tree, because there its errors would count. It is made from the plan, and a condition that fails in it accepts.
- The test on two graphs found two wrong guesses. A shared part trusts the vertex that it starts from, so "one hop from a trusted vertex" was no proof of ownership. And a plan may bind the owner first
  and leave only the closing edge for later, so a part with no new vertex needs a probe too.
- Putting a subquery first in its `AND` is not enough under an `OR`, since a view runs every subquery of a condition before any of it. So the permission is copied into a condition of its own.

### Flags go first again

The probes and the copy [refused ordinary work](bugs/probe-fills-view.md), because they ran for every row before a selective filter. No order gives both secrecy and the old cost, so the filters are split in two.

- A flag goes first, unless its row is looked up by a single id. It tells one fixed fact about a row, and only through the total work, which is less harm than a refusal. That undoes the exception for `id IN`.
- Any other filter still waits, since one with a parameter lets a caller halve its way to an exact value, which is worse than a clear refusal. So the permission itself had to get cheaper, [in a view](bugs/probe-before-comparison-fills-view.md)
  and [in a write](bugs/or-permission-before-comparison-refuses-write.md).
- A view runs a subquery once for the copy and the `OR`. The first try looked it up by identity, and found nothing: the two are equal, but no longer one object when they reach the planner.

### Why a comparison can't go first and stay secret

Suppose that the answer doesn't depend on hidden values. Then a query that is served must also be served when every hidden row passes its comparison. In that graph the comparison rejects no hidden row, so
the permission has to be decided for all of them within the limit. So a secret query can be no cheaper than its permission over all the rows that it comes to. Leaving the work on rejected rows uncounted doesn't help: it needs a limit
too, and that limit tells the same. A query whose permission alone is too expensive must therefore be refused or must leak. All that can be gained is a cheaper permission.

## What remains, and why

- **Counts.** A plan has to come to a row to reject it, so the number of rows shows in time and total work. An index narrows that number to the rows with a value or in a range.
  Refusing the index would make `(l:Load {ref: $ref, carrier: $auth.carrier})` read all of a carrier's loads, which a commit's budget doesn't allow.
- **The permission's own operands** are read on hidden rows, since nothing else can tell that they are hidden.
- **A side branch that ends at a named vertex with no id** can't be told from a second half of the query, as in `(d)<--(l {late: true}), (d)<--(t {idle: true})`. If each waited for the
  other, the product of both would be built before either was filtered (see [the bug](bugs/auth-query-builds-product.md) that this caused). A probe checks its edges and its ties to the claims, if it is narrow.
  It checks [fixed conditions too](bugs/named-vertex-flag-tells-a-price.md). Conditions with a parameter or a loop are left out, since each half would otherwise run its filters on the other's hidden rows.
  Where both sides have only fixed conditions, nothing in the text says which is the permission.
- **A plain filter on a row that a key accepts** goes before a probe. A probe for each of a carrier's loads would cost a subquery's memory for each. By the argument above, the choice is between this leak and
  refusing the commonest queries. One edge from the user [no longer counts](bugs/comparison-on-watched-row-tells-a-price.md).
- **A second permission in a subquery** that doesn't read a claim itself can't be told from a costly filter, and running those first made [ordinary queries fail](bugs/auth-subquery-runs-before-filter.md).
  For the same reason, a flag is tested before a subquery that is the only permission, and before a probe.
- **Values that mix claims with parameters, and rows that an earlier clause has compared with the user,** are [handled only in their common forms](bugs/trusted-too-early-tells-values.md).
- **A negative cost** on an allowed step could make a path cheapest from any distance, so no answer is right without looking at it.
