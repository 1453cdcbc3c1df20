# At an old feature level, a guard disagreed with a read

## Who found it
The tester of the first fixes to Cypher's meaning found it [at level 2](unchanged-passes-at-level-2.md), and the tester of the operator's tools at level 6. Both were models.

## How it showed
During an upgrade from 0.3.0, a `none` guard with `<` between two vertices held, though the same query gave a row on that node.
During one from 0.7.0, a guard whose permission failed for a hidden row got `query_failed` exactly if that row passed the caller's filter. Ten calls told a hidden price.

## Cause
Old voters decide the same entries, so a level's rules can't change. An upgraded node held a commit back only if its text showed that both operands were vertices.

## Fix
`Corrections` now asks the opposite: a comparison waits unless one side is sure to hold no vertex, edge, path or map. It also finds permissions that may fail for a row, and guards whose checked tree differs between the level's edition and today's.

Such a commit is still sent to the log, with a revision of the definitions that never fits. Every level looks up a retry before it checks that, so a resend gets its first outcome, and anything else gets `overloaded`.
An envelope for the next level would have been simpler, but the log refuses that before it looks up the retry.

A replica with an empty graph doesn't know the level, and took it to be the newest. It now puts a commit with queries in an envelope for level 8.

What remains can't be held back from here, or only by stopping ordinary work. A node of the old release lets everything in. At level 2, any sum or any component of a stored datetime may differ if its zone's rules have changed.
A statement's tree differs between editions in the order of its rows, so statements aren't compared.

No complete fix exists for the old node. Let it and the leader run the old release, in a cluster of three whose third voter is upgraded. Those two take the commit, decide it and acknowledge it, and no code of this release has a say.
The third can only apply the entry as they did, or differ from them. An upgraded leader could check what old nodes pass on, but the leader may change at any time, so users could rely on nothing more. That was not built.

## Test
`UpgradeCheckTest`. The testers' two scripts showed the bug before the fix. The unit test needs the new interface, so it was not run without the fix.

## Cost
These commits wait until the upgrade is finished, even if their data would have caused no difference.

## Since 0.10.0

Closed, since [only level 10 and later are served](../serving-from-level-ten.md). No node of the old release is in the cluster, and no commit is decided by the old rules. The code that held commits back is gone, with its test and the script.
