# A delta's `first` was seconds too early when a threshold had passed

## Who found it

A survey of full-size workloads.

## How it showed

Two workloads with time windows had a `hot_ms` of 4,366 and 4,223, though the p99 of their other pushes was 20 and 49 ms. We suspected a lost wake-up.
A log of the pushes with long spans showed that most held a member that reads the clock, and that their `first` was often `base` + 1.

## Cause

Once a member's threshold had passed, a group [gave its last cut](first-with-clock.md) as the last revision at which it was current. A quiet group is cut only every 4 s.
That `first` was true, but it made the console seem stale before anything had changed. One such group among 40,000 sets `hot_ms`.

## Fix

The coordinator remembers the times at which the latest batches ended, and a group takes the last end before the threshold. It was current there, which isn't known of a revision inside a batch.
If other groups have taken a shared view past two thresholds meanwhile, the group still gives its last cut.

These are single runs of the on-call workload at full size, on a machine that had other work.

| | Before | After |
| --- | ---: | ---: |
| `hot_ms` | 3,133 | 987 |
| the largest `fresh_ms` | 4,157 | 1,177 |

No push arrives sooner. Only what it says of its own delay has changed. The second that remained was a real wait for the next ring, which
[prompt alarms](../ways-and-alarms.md#alarms-that-waited-for-each-other) shorten. Neither run had those.

## Test

`ClockTest.firstIsWhereTimeChangedTheGroup`.
