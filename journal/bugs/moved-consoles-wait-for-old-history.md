# Consoles that move to a busy node wait a minute

## Who found it

A model, in [a run of 100 one-core replicas](../many-small-nodes.md).

## How it showed

Consoles that left a late replica stayed stale for a minute or more on the next. Its slow lane spent 18 core-seconds on 200 of them, though 1,000 had taken under 3 before the load began.

## Cause

A first evaluation that ends late needs a scan of the history since, and [each scan was longer than the last](crowd-stalls-on-history-scans.md). Scans were three quarters of the slow lane's time.
Most of that went to lists of old versions, which grow with the age of the revision. Other advances could start over where that cost less than their scan.
One that had itself started from nothing could not, lest it do so for ever, and the first of those kept all newer ones in the scan.

## Fix

Any advance may start over. Its cost counts double for each time in a row that it has, so a view that always ends late gets its scan in the end.

A pinned replica with 715 consoles took 710 more from one that was killed, under 30,000 commits/s and beside a busy loop. Without the fix, all were fresh after 45, 45 and 46 s, shortly before the load ended.
With it, they were after 10 and 15 s. The builds took turns, and only the last run without it was otherwise the same build. The p99 of all pushes was 92 to 120 ms before, and 87 and 268 after.

Shortcuts into the lists of old versions were weighed and not built. They would cost every commit, or megabytes of heap, and a scan would still route all that history again.

## Test

`NewWatchesTest.aSmallFirstEvaluationThatEndsLateWaitsForNoScanAndDoesNotStartOverForEver`. It fails without the fix, and without the doubling.

## Cost

A view may be evaluated several times before it follows the graph. Its group gets a snapshot after the first.
