# After a power cut, a lone voter takes a damaged end of its log for a torn write

## Who found it
The tester that checked its record against the promises, a model.

## How it showed
With a real power cut on a loop device and a zeroed last page, the voter started with 92 of 100 commits, and gave revision 93 out again. That happened even after 20 s with no commit.

## Cause
`raft/end` is not flushed while the voter runs.

## Fix
It is open. Flushing that file ten times a second would leave only those 100 ms. But `RaftDisk` takes records past that end as its sign of a power cut, and then distrusts the applied mark. So the mark must be flushed first, or that sign must be replaced.

## Test
`testing/known-issues/recovery/power-cut-and-damage-lose-the-last-commits.js` is expected to fail.
