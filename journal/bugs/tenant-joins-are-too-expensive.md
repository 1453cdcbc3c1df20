# Joins of one tenant's rows were too expensive

## Who found it
The tester of the core, a model. No release had it.

## How it showed
Under a written permission, 1,000 trucks joined by a range with 50,000 loads got `too_expensive`, as a read and as a group. So did 15,000 lines joined with 1,800 parts, and 1,000 refs of a tenant that is much larger than the others. Release 0.9.1 answered all three.

## Cause
`Unsealing` [lets an index find the rows](sealing-refuses-ordinary-writes.md) only if its estimate for one input row is large. No estimate knows how many rows come in, or how large this tenant is. It also knew no ranges.

## Fix
A view whose advance has taken 4 million steps, or has passed a limit, is planned again. In that plan an index may find the rows for each of many values or ranges. A lookup of a single value stays sealed, since a caller can add work of its own.

We rejected unsealing every repeated lookup from the start, which would tell of hidden rows in joins that are cheap as they are. A range first stayed as dear as before, because its bounds waited for the permission. They now go first. A group then still failed: the scans before its new index was built looked like a large range, so it went back to a dear plan.

We also ran 300 consoles with four groups each on 600,000 loads of three tenants, on a busy machine, once for each build. All were served, and followed writes as fast as on 0.9.1. Under a policy, both builds go through the tenant, and took 34 and 43 s to open 300 groups by `ref`. Under a written permission that went from 5 to 42 s, and 300 such reads from 0.2 to 21 s. To try: let a view seek an index on the claim and the value together, as a commit does.

## Test
`TenantJoinsTest`. Its joins failed before.

## Cost
Such a view first wastes 4 million steps, and then shares no part. **Its work then tells how many hidden rows have the values or lie in the ranges**, as in 0.9.1. A console that can make the list long or the query costly can bring that about. A policy has no such leak, and such joins under it stay too expensive.
A join by a range within one `MATCH` can still be refused.

## Joins by several comparisons
The tester of joins, a model, found that a join from the user's own rows still got `too_expensive`, as in `MATCH (:User {id: $auth.sub})-[:OWNS]->(t) MATCH (l:Load {carrier: $auth.carrier}) WHERE t.from <= l.due < t.to`. So did a join by two equalities. Release 0.9.1 served both.
`Comparisons` makes one condition of such comparisons, so the plan that started over found nothing for an index to answer.

That plan now also has the single comparisons, if they can't fail. They follow from the one condition, which stays, so no row or error changes. We left the checker alone, since commits and first plans rely on its order to hide their work.
The cost is the one above, for these joins too. The four new cases of `TenantJoinsTest` failed before.

Two forms stayed open in 0.9.2. By reading, `Alternatives` splits no `OR` behind a barrier, and `MoveOrder` prefers the user's edges to a range unless they lead to about a third of the label.
A range under such a pattern was also refused beside a filter with a parameter. We did not look for that cause.

## One wide range
The same tester widened one of 1,000 narrow ranges, and the group ended as `too_expensive`. The view took that row's fan-out for that of every row, went back to the permission's rows, and could not start over with the index a second time.
If such a plan passes a limit, the view now returns to the index once, and ignores further fan-outs. We did not forbid the first change of plan, since that is right where all ranges are wide.
The push still took 8 s on a busy machine, against 0.1 s on 0.9.1, and a join that is too costly either way takes one more budget of work before it is refused.
`TenantJoinsTest.oneWideRangeDoesNotEndAJoinThatNeedsAnIndex` failed before. Three drafts of it with other data did not.

## Four joins that 0.9.2 still refused
The same tester found them. Each fix changes only the plans that follow 4 million steps or a passed limit, so no first plan has changed.

- **A small tenant's pairs.** Each side of a join waited for the other's permission, so the view kept every pair before it compared them, at five times the steps and 75 bytes each. If no index helps, a side that no filter reads by itself
  now waits for nothing else, and the other's lookup makes the comparison after its own permission. A side with a filter of its own in that clause still waits, since the other may be what hides it.
  Release 0.9.1 refuses that form too, and `tenants/small-tenants-join-costs-more-for-each-pair.js` among the known issues shows it.
- **A range under a pattern.** Our guess about `MoveOrder` was wrong. With parameters the plan is the same, but the node's copy of the hub answers the bounds, and it can't read the one condition that `Comparisons` makes. The second plan now has the single bounds too.
- **An `OR`.** `Alternatives` now splits it in the second plan. Each branch keeps the whole `OR` in its rank, since that may be a permission which the filters wait for.
- **An index that finds too much.** If the plan with the index passes a limit, the view goes back to the permission's rows once.

The five new cases of `TenantJoinsTest` failed before.
The cost is that the work of a join by an `OR` now tells of hidden rows as that of the others does. A join whose index finds too much wastes one budget of work before it is served, and one that is too costly either way takes one more before it is refused.

## How it ended

[The inference of permissions was deleted](../deleting-the-inference.md), and with it what was left of this bug. `TenantJoinsTest.aSmallTenantsJoinKeepsNoPairThatItsFiltersReject` has the script's joins.
