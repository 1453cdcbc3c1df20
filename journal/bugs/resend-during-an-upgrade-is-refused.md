# During an upgrade, the resend of an applied commit was refused for good

## Who found it
The tester of the operator's tools, and the tester of what apply depends on. Both were models.

## How it showed
During an upgrade from 0.8.0, a statement with `search()` applied through a new node, and its resend through an old one got `bad_query`.
A statement with the parameter `5e-324` applied through an old node, and its resend through a new one got `seq_reused`.

## Cause
An old node parses a commit before the log can know it as a retry, and `search()` needed no feature level.
A retry is known by a hash of its JSON, and since 0.9.0 Jackson's fast writer spells a few tiny doubles otherwise.

## Fix
A commit with `search()` [waits](level-two-guard-disagrees-with-read.md) for level 8, and a definition with it needs that level.

Below level 8, a node hashes those doubles in the old spelling. At any level, it answers `seq_reused` to such a commit only after it has tried the other spelling too.
Going back to the JDK's spelling was rejected, since it would only have moved the fault to upgrades from 0.9.0 and 0.9.1.

A later tester of the operator's tools, a model, found that this missed such a number as a point's coordinate. `OldSpelling` now looks into points too.

## Test
`UpgradeCheckTest`, and `DefinerTest.theLogRefusesWhatItsLevelLacksThoughTheNodesGraphIsEmpty`.

## Cost
A commit's parameters are walked once more. Speed was not measured. The old hash is still missed if a commit has both such a number and a text that holds its new spelling.

## Since 0.10.0

No commit waits, and `OldSpelling` is gone, since [only level 10 and later are served](../serving-from-level-ten.md). A commit with such a number that is in doubt across the full stop from 0.8.0 or earlier gets `seq_reused`. It never applies twice, and the page on upgrading says so.
