# A group with two slow members got no push during a bulk job

## Who found it
The tester of the live engine, a model.

## How it showed
Under 150,000 changes a second, the group got one push in 35 s. Each member alone got ten or more.

## Cause
Each member lost track while it was evaluated, started over at the newest revision, and moved the cut there. So the other's result was always for a cut that had gone.

## Fix
Once a member has started over for a cut, the others start over at that cut too. All their watches are new, so they learn of later changes as any slow evaluation does. The cut still moves if it has left history, or if the graph, its labels or a plan has changed since.

## Test
`StartingOverTest.slowMembersThatKeepLosingTrackStillMeet`, and `FloodTest.everyPushEqualsTheOracleWhereverMembersStartOver`.

## Cost
Such a member has more changes to catch up with afterwards. Not measured.
