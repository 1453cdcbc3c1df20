# At feature level 2, a guard can disagree with a read

## Who found it
It is what remains of [`unchanged` at level 2](unchanged-passes-at-level-2.md), which the tester of the first fixes to Cypher's meaning, a model, found.

## How it showed
During an upgrade from 0.3.0, a `none` guard with `<` between two vertices holds, though the same query gives a row on that node.

## Cause
At level 2 the log takes that comparison to be null. An upgraded node holds such a commit back only if its text shows that the operands are vertices.

## Fix
**None; it is still a known issue.** Voters of 0.3.0 decide the same entries, so the rules of level 2 can't change. It ends with the upgrade.

To hold back every comparison whose operands might be vertices would close this one form. But some corrections of level 3 depend on the data alone, so only holding back every guard by query would close them all.
That would stop all such commits for the length of an upgrade, and a node of 0.3.0 would still let them in.

## Test
`testing/known-issues/upgrade/level-two-guard-disagrees-with-read.js` shows it. It needs a build of 0.3.0.

## Cost
None.
