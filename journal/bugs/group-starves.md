# A member that kept coming to other parts starved its group

## Who found it
The tester of the live engine, a model.

## How it showed
A group had a slow search, and a shared total over a user's team. While the user changed teams ten times a second, it got no push in 30 s.

## Cause
Each new part moved the group's cut to the newest revision, even when the cut already held that member.

## Fix
Only a cut that awaits the member is moved.

## Test
`StartingOverTest.aMemberThatKeepsComingToOtherPartsLeavesASlowOneItsCut`.

## Cost
None known. The slow member may still lose one advance for each cut.
