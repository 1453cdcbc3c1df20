# After a power cut, a promoted standby waited for replaced voters

## Who found it
A tester of the changes to voters, a model. No release had it.

## How it showed
Two standbys had replaced two founders, and one still had its first `--voters`. All lost power, and the other standby lost its disk. Every voter ran, and nothing was committed.

## Cause
`RoleCheck` took the emptied voter, which the list lacked, for a removed voter of an earlier time. It then awaited the dead founders on that list.

## Fix
If the list is the one with which the node last voted, it is no newer than the node's log, so an emptied voter that it lacks counts for nothing. The node then starts as any voter with its old options would.
We did not skip the check for every promoted standby, since one whose list was corrected after a growth to five would then have joined two old disks.

A promoted standby whose list has since been changed, and still lacks it, or that last ran under 0.11.1, still waits in this scene. Its status now says to correct `--voters`.

## Test
`FormerVoterTest.aPromotedStandbyGetsItsVoteBackBesideAnEmptiedVoterThatItsListLacks`.

## Cost
A promoted standby that was removed while it was down, and starts with its old options, is no longer held back by an emptied voter that its list lacks. 0.11.1 did not hold it back either.

The test at first took any status that named an absent voter for the bug, and failed once on a busy machine. A round of questions that ends with no decision gives that status too, so it now fails only on the status that speaks of an old copy.
