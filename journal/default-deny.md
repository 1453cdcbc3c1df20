# Consoles see and write only what a policy allows

## The problem

A named query saw every label that had no policy, so one forgotten policy showed a whole label to every console. The inference of permissions from a query's text had covered some of that, and it is now deleted.
Nothing limited writes either: `SET l += $patch` moved a load into another tenant.

## Reading

| Question | Options | Choice |
| --- | --- | --- |
| A definition names a label with no policy | Hide the label, or refuse the definition | Refuse, in `define` and again in `Caller`. On an emptied graph a `none` guard holds and a list is silently empty |
| What counts as naming | Only patterns, or tests and plain changes too | Every name. It is one rule, and needs only the parse tree, so it also works for a text that the checker refuses |
| A pattern has no label | Refuse it, or let it find only what has a policy | The second. The steps of `[:CHILD_OF*]` can't be given a label. It is refused if no label has a policy, and in a guard that could hold by finding less |
| A vertex has a further label with no policy | Hide it, as from a console's own text, or ignore that label | Ignore it. A tag such as `Urgent` would otherwise take rows off every screen |
| A 0.9.3 node sends a commit to a new leader | Apply the new rules, or the old | The old, since that node has not checked coverage. The policies' parameter says which by one word, which 0.9.3 reads as `false` and skips |

## Writing

The leader tests the graphs before and after the whole commit, and no state between them. A test at each change would refuse `CREATE (d:Doc) CREATE (u)-[:OWNS]->(d)`.

The conditions travel as the commit's last statement. That needed no new layout, makes a write with only plain changes one that the leader decides, and puts all plain changes before the test.
The test of the earlier graph sets aside the draft's layer of changes and reads on through the same draft, so both tests join the footprint with no new code there.
Testing an element when it is first touched would have been wrong, since earlier changes of the commit may have altered the path that its policy follows.

| Question | Choice |
| --- | --- |
| Is a write that sees all tested? | No. Otherwise one handover would need a wider `writable`, which every other write would get too |
| Are constant changes tested? | Yes. A console chooses when to call them, and "no console changes a hidden value" should have no exception |
| Are an edge's ends tested? | Only the ends of an edge that is linked, and only against losing a condition that they passed. Our first version tested no ends, so relinking a document gave it to another tenant. Requiring `writable` of both ends would refuse parking a load at a read-only depot. Testing the ends of deleted edges would refuse leaving a group |
| May an edge vouch for itself? | Only if one of its ends is new, [as for a first owner](bugs/edge-granted-its-own-right.md) |
| Does a commit see what its own changes grant? | Only [elements that it has created](bugs/write-revealed-hidden-rows.md) |
| How is an older policy told from a new one? | It has no `writable`. A new one stores `"writable": "visible"` and not a copy of the condition, or an edit to a listing's `visible` would leave the old condition in force for writes |
| Which form does `define` store? | It offers the new form, and the old only if the log refuses that and the node is at the level of an older release. Without the second test, a new cluster that rose between the two attempts would get a policy that checks nothing |

Later fixes narrowed two of these choices: [what may vouch for itself](bugs/write-vouched-for-itself.md) and [the ends of deleted edges](bugs/two-writes-handed-a-vertex-over.md).
Since 0.12.0, [a write that sees all is tested](bugs/mark-ended-the-checks-of-a-write.md), [an older policy checks writes](bugs/old-policy-checked-no-writes.md), and writes must pass [in some order](order-of-writes.md).

## The tests

`RandomWritePoliciesTest` races checked and unchecked commits on a leader. The oracle finds the written elements by comparing whole graphs, and tests each with the naive evaluator.
It passes 300 seeds. It fails at its first seed for each of three planted faults: no test of the earlier graph, the tests' reads left out of the footprint, and no test of ends.
