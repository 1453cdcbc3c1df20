# Voters that standbys had replaced led again

## Who found it
The tester of changes of voters, a model.

## How it showed
Standbys replaced two of three founders, whose supervisors started them again, one on an empty folder. With the third on an old disk, they led beside the real cluster. So did one replaced voter and two old disks after growth to five.

## Cause
The model let a replaced voter return only on its own disk, though the manual asked to empty it. Only a sentence of the manual guarded growth.

## Fix
The log and its checkpoints record who was replaced. A further replacement and growth wait until the operator has removed that voter. [The design](../replacing-a-voter.md) has the rule and its counterexamples.

## Test
`ReplacementTest`, and `testing/old-disks/absent/replaced-voters-stay-out.js`.

## Cost
Of three voters, a second one is not replaced until a person has run `abreast voters remove` for the first.
