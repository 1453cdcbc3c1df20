# Leads that the testers and fixers of 0.9.3 left

All of them were models. The leads [of 0.9.2](leads-after-0.9.2.md) that are still listed there hold too.

## Fixes that are left to try

- A copy in steps that [deletes a client's vertex](bugs/first-copy-deletes-your-new-vertices.md), and a [replaced import's last line](bugs/superseded-import-overwrites.md). Neither has had an attempt.
- A commit that is [held for over a day](bugs/paused-node-applies-old-commits.md) by a suspended machine or a paused import. Only the proxy's case has a proof.
- A costly named list's [null key](bugs/list-hides-a-row-with-a-null-key.md), the error of [a second chain](bugs/bound-changed-a-paths-error.md), and a budget for [the search after a step's error](bugs/brief-error-of-a-step-ended-a-group.md).
- A policy that reads the clock, which tells a hidden time.
- One user's large commits through several nodes. We wrote a count of each subject's large commits on the leader, and left it out, since the script showed the bug neither with it nor without it in those runs.

## Changes that no tester has tried

The changes to written permissions and policies had no tester of their own. The lead compared 429 reads, guards and writes of 143 definitions with 0.9.2 on real nodes, and none differed. That was on small, well-formed data.

The changes to the import and to the follower's copy (53085818 and 77b2973e) have only their author's tests. A reader of half of that change left these leads:

- A copy that goes on after a lock relies on the order of a scan, and checks only a count. Try partitions, inheritance, row filters and several locks in a row.
- Each query in a transaction is now repeated after a lock's timeout. That is wrong for one with a side effect.

## Other leads

- While a node shed groups, one group once looked live for 100 ms though it was 3 to 4 s old (seen).
- Two joins written as `[a = b, c = d] = [true, true]` get `too_expensive` under a written permission, where 0.9.0 served them (seen on 0.9.2).
- Several costly subjects together, or a back end, can still delay other clients' Cypher commits.
- A follower whose token has expired can't store its stop for a change of the schema.
- Not tried: a checkpoint that fails after the leader has chosen to keep its log, and the Java client and React under faults.

## What held

At 0c5b36d9, a tester checked seven records of clients' requests under faults, with 40,879 revisions in all, and found no breach. Only the fix of [the socket loop](bugs/end-of-warm-up-halts-a-node.md) came later.
The soak passed at 114e2d64.

## Changed tests

A model that wrote none of them compared these with their earlier forms.

| Test | Verdict |
| --- | --- |
| `LoneVoterTest`, `PrioritiesTest`, `missed-epoch.js`, the audit's flood | Stricter. The flood could commit after the last reads, which looked like a loss |
| `ListedPathsTest` | As strict, but it has only one view |
| `OddQueriesTest` | It failed on three fresh seeds whose queries list millions of paths, and now lets such a query be too expensive. That was looser, so the usual seeds are allowed no such refusal again |
| `TenantsTest` | Slightly looser for eight queries. On a fresh seed it met the documented lookup that only a random slack hides, and the test's slack is fixed |
| The JavaScript tests' time limit | 120 s, where 0.9.0 had 5. The assertions are the same, but a slowdown goes unnoticed |

`testing/old-disks` again gives a voter 60 s to rejoin, as in 0.9.0.

## What we learned

The worst find was a voter that [could not start](bugs/edge-constraint-keeps-a-voter-down.md), which a fix in 0.9.2 had caused. It took only one constraint and one restore, but no test had both.
Two more fixes were undone after their tester's report: one told hidden values, and one stalled consoles.
