# Policies, and one barrier

## The problem

The engine [guessed](permission-first.md) which conditions of a query were its permission. After 26 fixes, three scripts still worked out another tenant's price, and the manual needed 1,000 words of exceptions.
It was slow too. Any clause that read `$auth`, and every clause after it, kept its form and read its vertices late. With every integer and string made a claim, the help desk left 31,833 of 40,000 consoles unserved for want of memory.

## The design

The checker does all the reasoning, in two passes over the finished tree. `Sealing` adds each declared policy as an ordinary condition to every pattern that finds such an element, so rows are right whatever a planner does.
`PlainForms` marks the permissions that are written in the text. Both leave a `Barrier` on the clause: which conditions go first, and what each variable waits for. The two planners only obey it.

| Question | Options | Choice |
| --- | --- | --- |
| How do policies reach a query? | A field of `Member`, a suffix of the text, or a reserved parameter | The parameter. It is in every key, fingerprint and commit for free, and is one shared string. A suffix would be copied for each panel, and a field would change the client's API and the log |
| A vertex may have further labels | Test every policy on every vertex, or only those of labels that share a vertex in this graph | Views do the second, or each would read every claim and share nothing. A group is planned again when that set changes. A commit runs on a later graph, so it does the first, behind a test for a single label |
| A policy with a pattern costs a subquery for each row | Pay, or find the policy's pattern in the query's | `Implication` finds it, also through the policies of other vertices and through earlier clauses |
| A filter inside a permission | Pull the permission out, as before, or refuse | Refuse, with the same text as a `CASE`. Pulling it out was the source of most earlier fixes |
| Two sets of rows that each have a claim | Probe, as before, or wait for both | Wait. It can build their product, but the probe's limits were a leak. Two `MATCH` clauses avoid it |

## What needs a barrier

A search for a hidden value needs a value to search with. A query with no parameter of the caller's has none, so its written permission gets no barrier, unless a condition loops over a property.
That proved too wide: see [the stored bound](bugs/stored-bound-tells-a-price.md).
Of 953 texts in 14 workloads, with their parameters made claims, 40 have a barrier and none is refused.

Declared policies first had a barrier always. That tripled the help desk's memory: each ticket waited for its queue's subquery, so no ranking could drop it early and no hop could be fused.
Now a named read that starts from given vertices, and that no parameter or stored value can steer, takes its policies as plain conditions.

These are single runs of `scripts/cliffs --batch 30` at 1M edges. The machine was overloaded, so the times say only that nothing changed by much. The memory is what the views count, and it then included about 600 bytes a view for the policies' shared text.

| Workload | Form | MiB | µs a commit |
| --- | --- | ---: | ---: |
| help desk, 250 consoles | claims, with the workload's own checks | 17.0 | 81 |
| | the same, with the check added to the one member that lacked it | 21.1 | 44, at a quieter time |
| | policies for tickets and queues, always with a barrier | 56.8 | 81 |
| | the same, with no barrier in fixed reads | 22.4 | 80 |
| control room, 500 consoles | claims | 20.3 | 66 |
| | policies for dispatchers, carriers and events | 23.1 | 65 |
| control room, 2,000 consoles | parameters | 90.2 | 216 |
| | claims | 79.8 | 200 |
| | those policies, always with a barrier | 152.2 | 211 |

One node's share of the full help desk with `SECURE=1` then served every console, at 30,000 commits a second on 3.4 cores and 5 GiB, with a p99 of 22 ms.

## What the tests found

`PoliciesTest` compares random queries under random policies with the same queries on a graph that lacks the hidden elements. `TenantsTest` compares answers and exact work on two graphs whose hidden values differ.
A planted fault that skipped the middle of two-edge paths failed the first, and one that let an index answer a caller's filter failed the second.

- Writing a policy once for all vertices broke the cut for shared parts, which took a variable in both halves for a column.
- The wrong guess was that a pattern of public labels needs no barrier. A plan may come to a vertex before it tests the label: from a subquery's other label, by a label that is not a vertex's first, or along an edge.
  Reading found those three ways, and one more through the bounds of an index. Each leaked in a test before it was closed.
- A plan that had looked up the caller's vertex was first made to walk from there to the user. From a zone to a service, that took 513 MiB for 200 consoles. Coming from either end, it takes 1.6, against 1.1 with no claims.
- Two runs differed by the wait for a hub's copy, which looked like a leak in searches. Reading each step's properties late changed nothing, and was taken out again.

## What remains

A plan has to come to an element to reject it, so the count of hidden elements shows in work and time. Leaving that work uncounted would not help: it needs a limit too, and time tells the same.
`Permission`, `Lookahead`, `Ties` and `Trust` stay for the logs of feature levels 3 to 6.
