# One old disk wiped out what the majority had acknowledged

## Who found it
The tester of suspected losses, a model.

## How it showed
A voter was put back to when it was the only one. The two others restarted, took its log for the longest, and asked to be added. That
overwrote their 20 commits.

## Cause
The restart rules order logs by term, but an only voter raises its term at each start with nobody's vote.

## Fix
A voter's status now carries its stored epoch. If the longest log names one voter, and another voter has a later even epoch, nobody is
admitted on it. The only voter asks back whoever speaks to it, and sets its data aside on the same evidence (`GrowthCheck`).
- Treating the lone log as empty was rejected. After a real shrink to one voter, two removed voters on old disks could then have elected
  each other. Waiting is never weaker than the old rule.
- The index of the last change of voters would be more exact than the epoch, but checkpoints don't keep it.
- A voter that was admitted alone has no floor in the larger cluster, so it now also gives no vote and takes no append. No script had shown
  that loss. The model does (`LONE_VOTES`).
Still open: a newcomer stores the epoch a moment after it is added, so the rule has no evidence if every other voter is killed in that
moment. If an only voter loses both files of its epoch, and a voter that was removed while it was down is started again, the only voter sets
its data aside wrongly.

## Test
`testing/spec/minority.pml` with `TRUSTS_LONE_LOG`, and `LoneVoterTest`. With `MODE=one`, the script waited for the old voter to lead, which
it no longer does. Its replacement cuts that voter off until it leads.

## Cost
Eight bytes at the end of a voter's status, which older releases ignore. A disk from when its voter was alone is now set aside even if it
holds no commit of its own.
