# A run that was refused at a line let its twin load again

## Who found it

A tester of the fixes to the clients and the import, a model.

## How it showed

Two runs of one import began together. One loaded 100 `add` lines and was refused at the next, and the other's late claim then applied them again. Two runs could also both fail at their end, one with `seq_reused`.

## Cause

Only a run that finished closed the fence. That was hidden while runs that began at one revision shared a seq, until [they got several](full-graph-and-a-commit-fence-the-rerun.md).

## Fix

A run that stops at a line closes the fence too. If the closing seq has been used or passed, the fence is closed already, and the commit goes without it.

## Test

`ImportRerunTest.norIfTheEarlierRunIsRefusedAtALineWhileItsClaimIsOnTheWay`. The used closing seq has no test.

## Cost

None.
