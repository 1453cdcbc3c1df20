# A commit that was sent past its deadline applied

## Who found it

The tester of the leader's decisions, a model. It was never released.

## How it showed

Both followers were frozen for 0.4 s while a statement with `timestamp()` waited for a log entry. A plain commit that was sent 300 ms later, and 200 ms past its deadline, applied in 3 of 3 rounds.
Its time was 300 ms before it was sent.

## Cause

A statement that reads the clock is given its time when it arrives, and its entry must have that time. Every commit that had been settled since went into the same entry, however late it had come.

## Fix

An entry ends before a commit that arrived over 20 ms after the one whose time it has. It also ends after a commit whose verdicts read the clock, since those have the time of an earlier revision.

## Test

`SequencerTest.aCommitThatComesPastItsDeadlineDoesNotShareAnOlderTime`.

## Cost

A backlog with such statements takes one entry for each 20 ms over which it arrived. A commit's time can still be up to 40 ms before its arrival at the leader.
