# With one voter down, one wrong clock stopped revision time

## Who found it

The tester who followed up earlier leads, a model.

## How it showed

A commit applied 13 s past its deadline, and a guard on `timestamp()` passed for a hold that had run out.

## Cause

Of two clocks the leader took the earlier, even if that one had just jumped back. A stopped voter's wrong clock also counted towards the median for ever.

## Fix

The median counts only while a majority of the voters has been heard in the last 3 s and agrees. Each voter remembers that time against its monotonic clock, and without a majority takes the clock that is nearest to it. If it has seen no agreement, it takes the earliest clock that is not behind the newest revision.

The first version still failed the script's second mode, where a second wrong clock appeared within those 3 s. So a majority's new time must now last for longer than that.

One case can't be decided: two voters start with different clocks, and both are later than the newest revision. The earlier is taken, and time then runs, though it may be behind.
[A later fix](restarts-forget-the-agreed-time.md) decides it by asking the voters that have kept running.

## Test

`ClusterClockTest`.

## Cost

No format changes. Speed was not measured.
