# Policies that cost little

## The problem

Realistic policies cost the control room and the help desk about three times the CPU, and the aim is 1.3 times, in CPU and in view memory. The bench could not run under policies, so nothing larger than one thread had been measured.

## Measuring

A console may not read at a past revision, so the bench's checks could not compare its rows. We first had the checker present each console's token, and only then found that rule.
The rule is right, since such a read would show revoked rows. So a reader, who sees everything anyway, may now ask `as` a console. That also gave `explain` its `--as`.

The replay used to make every parameter a claim, which spared each query its barrier. Now only what the policies read is a claim. That is how applications are written, and it showed two costs
that had been hidden: `relay_options` and `customer_history`. `--sees-all` sends the same texts with no policy applied.

We also wrote a CRM with 15 panels and 100 tenants, of which the largest has a tenth of the rows. Six labels have a tenant, activities hang off deals, cases have a team from a list in the token,
and leads belong to teams by edges. A second set of policies makes one deal in twenty private to its owner.

## What each change gained

These are single runs of `scripts/cliffs --batch 30 --commits 10000` on each member alone, with 2.5M edges and 5,000 consoles, before row views. Other work shared the cores, so we give memory and counts.
The changes were built in three batches. Each row names the one that the member's plans show to be the cause.

| Change | Member | No policy, MiB | Before | After |
| --- | --- | ---: | ---: | ---: |
| A key leaves out the claims that only dropped tests read | `over_capacity` | 2.0 | 22.5, and 49 advances a commit | 2.0, and 0.19 |
| Policies know the labels at the ends of edges | `relay_options` | 7.0 | 320 | 7.3 |
| `Implication` sees plain alternatives, chains and repeated types, and a written condition that repeats the policy is dropped | `my_tickets` | 40.5 | 62.4 | 41.3 |
| | `teammates` | 2.9 | 13.2 | 3.1 |
| | `org_load` | 8.4 | 27.8 | 8.5 |
| | `account_tickets`, with the ends of edges | 13.3 | 208, and 826 µs a commit | 53.9, and 22 µs |
| It counts on the plain policies of other vertices | the CRM's `timeline` | 5.5 | 10.0 | 7.2 |
| A policy's seek never competes with an edge, and starts a plan only if that looks eight times cheaper | the CRM's `team_pipeline` | 11.2 | 140 | 11.4 |
| A hop goes on from a vertex that still waits for its policy, and a ranking follows as soon as it has passed | `customer_history` | 20.1 | 243 | 126 |
| `HubPermission` | the CRM's `lead_sources` | 1.1 | 56.3 | 5.1 |
| A common and an own part under `OR` | the CRM's `forecast`, with private deals | 0.5 | not measured | 4.3 |

`team_pipeline` had found a tenant's six stages by their policy, and paired each with every deal of the team. The greedy order took that seek because it looked cheaper than the next hop, which had to come anyway.

The parts by a policy's list of keys, and the folding of a key that the query picks, are checked by tests and were not timed. The CRM's users mostly have the same lists, and share whole views already.

| Whole workload, with row views | No policy, MiB | Policies | Opening, s of CPU |
| --- | ---: | ---: | --- |
| control room | 147 | 153 | 8.3 and 9.8 |
| CRM | 98 | 108 | 8.2 and 11.5 |
| help desk | 203 | 351 | 29.7 and 52.0 |

The advances for each commit were the same with and without policies in the first two, and 3.2 and 3.6 in the help desk. Its commits took 274 and 402 µs of upkeep, while applying them, which is the same work, took 41 and 52. An eighth of the help desk's rig, with churn, used 2.4 cores with policies and 2.7 without, in one run each on a busy machine.
So the difference in CPU is within that noise. **The help desk misses the aim, with 1.7 times the memory, and probably in opening too.**

## The choices

| Question | Options | Choice |
| --- | --- | --- |
| Where do the ends of edges come in? | In the planner's statistics, or in the policies' parameter | The parameter, as the mixed labels do. A view's key is made before there are statistics, and the claims have to be gone by then. A change has every group resolved again, at most four times for each type |
| May commits use the new proofs? | | No. A statement's work is part of its outcome, which a log has to replay |
| How is a total shared under `public OR owner`? | Group one part by the policy's properties, or take two parts | Two. One part would read hidden rows, and each view would copy a group for every user |
| Which alternative is a user's own? | Tell claims from literals, or ask the estimates | The estimates, since an own part pays only if it is narrow |
| What if a hub's permission fails? | Assume that each row has one parent, or fall back | Fall back to a part with the whole policy. A row may have a second parent that the user may see |

The first own parts scanned their label for each console, and 874 of them took a minute. A node built only the indexes of the plan that shares nothing, which had been enough for every other kind of part.

## The tests

`PermissionModelsTest` draws a model for each of four labels, and follows 24 views through grants, revocations and a commit that gives an edge type a second label. It also compares work across hidden values.
It caught five of seven planted faults: a hub's test without the rest of the policy, an own part that repeats common rows, a chain longer than the policy allows, stale ends of edges, and a dropped test with no witnesses.
A proving condition that was not counted as a policy got through, and now has a test of the tree. So did ranking a vertex too early, which by our reading does no harm: the barrier forgets that visit before it reads anything.

## What is left

- `customer_history` keeps about 80 bytes for each ticket. With no policy its ranking drops old tickets before their permission is tested, and under one that would let the work tell of a hidden ticket's time.
  A lookup that tests a set of keys itself, before it reads, [now keeps nothing](filtering-by-parents.md).
- `inbox` asks for tickets with no visible assignee, which differs for each user, so it shares nothing: 31 MiB against 12. `account_tickets` has to pass many hidden tickets.
- A policy with several subqueries under `OR` runs them all for each row.
- A total over a whole label under a policy that follows edges is still each user's own, unless the query follows those edges too or the policy gives a list of keys.
- Only a query's first `MATCH` is cut by its policy.

## The exact rules in 0.11.0

The node drops each test of a policy that the query's pattern implies, even if it implies only one side of an `OR`. Consoles share a view if they agree on the claims that the remaining tests read.
If those differ, they can still share a total or a ranking that the query's first `MATCH` leads to:

| Policy | Query | What is shared |
| --- | --- | --- |
| `this.team IN $auth.teams` | `(c:Case {team: $team})` | the whole view, among all who have that team |
| the same, or a list that the user's edges give | `(c:Case)` | one part for each team |
| `this.public = true OR this.owner = $auth.sub` | any | the public rows. Each console adds its own |
| `(this)-[:IN*1..8]->(:Folder)<-[:MAY_SEE]-(:User {id: $auth.sub})` | `(:Folder {id: $id})<-[:IN]-(d:Doc)` | all the folder's rows, among those whose right comes through that folder |

A vertex with no label, or inside a path, needs only one label's policy if that end of the edge's type has only ever had that label. Otherwise the query tries every policy, and reads all their claims.

A ranking can't skip a row before that has passed its policy. If the policy follows edges and the query takes a parameter, the view therefore keeps about 100 bytes for each row that it passes.
