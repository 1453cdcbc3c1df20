# A commit that was sent just past its deadline applied

## Who found it

The tester of what a statement means, a model. It was the known rest of [an earlier bug](late-commit-shares-an-old-time.md).

## How it showed

Beside statements that read the clock, commits applied that had been sent some milliseconds after their deadlines.

## Cause

An entry has one time. A commit could share that of a statement which had arrived up to 20 ms before it.

## Fix

If a commit is past its deadline when it enters the leader's plan, the plan's time moves past that deadline, and the commit shares no entry with an earlier time. The log still refuses it, so a retry gets its first outcome.

## Test

`SequencerTest.aCommitThatComesJustPastItsDeadlineExpiresBetweenTwoThatReadTheClock`.

## Cost

Such a commit may take an entry of its own.

## Wrong guesses

The first fix missed plain commits, since the sequencer read the clock only for those with queries.
