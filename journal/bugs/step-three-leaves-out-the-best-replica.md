# The step for epochs can leave out the best folder

## Who found it

The tester of the fixes to `recover` and `restore`, a model.

## How it showed

One replica's disk took only small writes from revision 10 on, and another saved all 310 commits and was stopped. The cluster grew, and its voters were lost. The steps chose revision 10. Those of release 0.6.0 choose 310.

## Cause

A printed commit carries the epoch that its node last heard of, and not its own. So revision 10 passed for a commit from after the growth, which the better folder could not show that it holds.

## Fix

**The code is unchanged; it is a known issue.** It is a regression of [the fix for an outgrown voter](recover-picks-the-outgrown-voter.md). That fix stays, since the old steps chose wrongly in silence and had the right folder emptied, while here the folder is refused aloud and a copy is kept.
The manual now has the operator compare the data if the later folder printed `left out`. To try: store with the epoch the revision at which it was heard.

## Test

`testing/known-issues/recovery/step-three-leaves-out-the-best-replica.js` shows it, with the steps that a program can take.

## Cost

None.
