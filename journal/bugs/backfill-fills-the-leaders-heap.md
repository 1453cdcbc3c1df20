# A backfill ran the leader out of heap

## Who found it

The tester of staying up, a model.

## How it showed

Four workers ran `WHERE p.words IS NULL WITH p LIMIT 1 SET p.words = $words` with lists of 30 KB. A node with a heap of 256 MiB died within 2,000 commits.

## Cause

`RecentPuts` kept the decoded values of at least 2,048 puts for each index. The overlay had the same fault: it kept the values of 512 commits that had applied.

## Fix

A put keeps a hash of each group's value, and its mark. All puts together take at most a 32nd of the heap. The overlay is dropped once it holds 128 KiB more of the log for applied commits than for pending ones.

## Test

`RecentPutsTest` and `PendingTest`.

## Cost

A shared hash, or a put that had to be forgotten, costs a commit a second run. The overlay is built more often. Neither was timed.
