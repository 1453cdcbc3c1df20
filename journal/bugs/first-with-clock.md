# A delta's `first` was too late when time changed a member

## Who found it

The tester of the views, and that of the whole cluster under faults. Both are models.

## How it showed

A read at `first` - 1 had rows that the push at `base` lacked.

## Cause

A group kept the last revision at which it was as last sent, but left time aside. The checker excused members that read the clock.

## Fix

That revision no longer moves once a member's threshold has passed, until a cut finds the rows the same or is sent. Searching history for the revision at which the threshold passed was rejected: a revision inside a batch may hold a change that was undone, so only a batch's end is known. The checker now tests every member.

## Test

`ClockTest.firstIsNoLaterThanAChangeByTimeThatWasHeldBack`, and every random test that checks `first`.

## Cost

After a threshold had passed, `first` was [up to 4 s earlier than it need be](first-too-early-with-clock.md). Speed was not measured.
