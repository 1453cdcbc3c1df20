# An addition that only one log had hid a lost majority

## Who found it
The tester of changes of voters, a model.

## How it showed
A leader of three logged the start of `voters add` and failed. The other two went on, and then lost their disks or were written off. The cluster went on from the old leader's log, and gave revisions out again.

## Cause
The check counted two lost voters among the four that the longest log named. It did not count them among the three from before the change, who had committed alone. The model left this check out.

## Fix
`RestartRules` counts the lost among the voters before the change and among those after it. `restart.pml` now lets any number of disks be emptied, and finds the loss with `TRUSTS_JOINT`.

## Test
`RestartRulesTest.aVoterThatJoinsOrLeavesDoesNotMakeUpForALostMajority`.

## Cost
None.
