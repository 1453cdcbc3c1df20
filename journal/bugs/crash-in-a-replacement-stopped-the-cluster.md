# A crash between a standby's addition and the removal stopped the cluster

## Who found it
The tester of changes of voters, a model.

## How it showed
Any of the three living voters was killed just after the standby had been added. It then waited for the dead voter, and `voters remove` was refused for want of a leader.

## Cause
Four voters, of which one is dead, need all three others to commit, and the addition had ended the exclusion.

## Fix
The replacement is one joint change, and the exclusion lasts through it. [The design](../replacing-a-voter.md) says why that is safe. An operator's `add` and `remove` are still two changes, and the manual now gives the write-off as the remedy.

## Test
`RestartRulesTest.aPartnerAnswersForTheAbsentVoterWhileThatIsReplaced` and `VoterChangeTest.theStandbyAloneConfirmsNoReadUntilItsReplacementHasCommitted`.

## Cost
While a standby copies the graph, each round of fresh reads commits a barrier.
