# Checking the tests that 0.8.0 replaced

## The problem

Refusing some changes of the voters took the setup away from many tests, and the new `recover` and kept folders replaced others. A test that now
passes because its setup is refused proves nothing. So a model that wrote none of those changes compared each with its form in 0.7.0, and ran the scripts.

## Verdicts

| Test | Verdict |
| --- | --- |
| `MembershipTest` | As strict. Each change that must succeed is joined, so a refusal fails it. It had begun to wait for a list that [the product now keeps current](bugs/voters-lag-a-change.md) |
| `ChangingVotersTest`, `Churn` | As strict within the limits, and a lasting refusal fails them. They no longer go between two voters and five |
| `FormerVoterTest` | As strict. It starts from three, and meets the same mark |
| `DifferingNodeTest`, `OperatorTest` | As strict, on folders that 0.7.0 grew. They now also check the commit from before the growth |
| `RecoveryTest`, `ChoiceTest` | Two checks on real folders had gone: that a witnessed log is confirmed to its end, and that a recovered folder is another cluster's once it has run. `aRecoveredFolderIsOfItsOldClusterUntilItHasRun` brings them back |
| `KeptHistoriesTest`, `DataFolderTest` | Stricter. The two cases that allowed files to go now forbid it |
| `TenantsTest` | Its expected failure became no rows, as feature level 7 means it to. `FailingPermissionTest` still checks level 6, and the deleted script holds |
| `NewWatchesTest` | Stricter. It keeps its assertions, on ten times the commits |
| `first-voters-list-keeps-bad-sector-fatal.js` | It shows its bug, and its control holds. It no longer tries a list of one |
| `old-lone-voter-leads-alone.js`, `lib/grown.js` | It shows its bug, but CI no longer runs it, since it needs 0.7.0 |
| `flood-of-commits-kills-the-leader.js` | Fair. Its old defaults held in one run, and the README names the smaller heap |

The scripts for lost commits are now in `testing/old-disks`, and all sixteen hold. The five in `kept` fail on 0.7.0, so they do test the fixes.
Three of the earlier forms were weaker than they looked. One did not check that its `fsync` had failed, one took any refusal for the right one, and one passed if the old voter acknowledged nothing.

The case of a removed leader that read stale data has no replacement. It needs two voters that shrink to one, which is refused. With three or four it holds,
but its cut of the network never fired, so that shows little. The deleted scripts for a follower of 0.3.0, a development build and slow uploads were not run.

## Verdicts on the engine's tests

Another model, which wrote none of the engine's changes, compared these with 0.7.0.

| Test | Verdict |
| --- | --- |
| `WorkTest` | Its check for leaks had gone from 0 bytes to 7 for every operator. Only `UNWIND` leaves anything, and that is 1 byte, so all others are exact again |
| `RowTreeTest` | It had stopped counting the comparisons of a change, so a linear search would have passed. `aChangeReadsFewRowsOfALargeTree` counts them again. The rest is stricter |
| `BurstTest` | New. It accepted a refusal for any group, and so could have checked none. Now most groups must be served |
| `ViewTest` | As strict. Its runaway `DISTINCT` has as many values as before, as floats |
| `RowOrderTest`, `FlatBagsTest` for `RowBagsTest` | Stricter, and as strict. A bag's rows now have one width, as the class demands |
| `AgreementTest` | As strict. `CROWD` went from 8 to 10 as `Shard.FEW` went from 6 to 8, so it still passes that threshold |
| `SharingTest`, `CheapQueriesTest`, `NewWatchesTest` | As strict. Their queries or data changed so that the new engine still shares a part or makes a watch, and they keep every assertion |
| `RefusalTest` | As strict. One refusal has a better message, and three forms of `IS ::` replace the one that is now accepted |
| `CheapPermissionTest` | It keeps its bound, but against the query as written. It no longer shows that a permission costs under twice the same query without claims, since only that one is rewritten |
| The simulation's `Cluster` | As strict. It skips void commits, which are decided again and checked then, and still dates a revision by when the log reached it |
| `Voters.files` | As strict. It lists the same files |

## What the search for losses found

Reading the new code found [one loss, since fixed](bugs/founded-folder-leads-alone.md), and [needless refusals by `recover`](bugs/recover-refuses-plain-histories.md). These suspicions were wrong, by reading:

- A promotion raises a replica's epoch before its files are compared. But `recover` ignores the epoch of such a folder, and the kept one gets none.
- The refusal of a development build's log might catch a release's. But 0.3.0 sets the limit and the heap from one stamp, and its checkpoints hold both.

These were not tried:

- A replica that copies again and again without catching up is never vouched for, so each copy stays until the disk is full.
- In a cluster that 0.7.0 grew, two lines of commits can have the same even epoch, as when an old pair has led. `recover` then takes a checkpoint of one to hold the other.
