# The follower trusted an export that was imported over an older one

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
It went on for good with a deleted row, a cleared value and a bike at two stations.

## Cause
An import merges, but the export's last line put the follower's job, which vouches for an exact copy.

## Fix
An import notes at its start whether the follower's labels are empty, and else puts the job with a stop that asks for `--recopy`. Dropping the job's counts would only have made the follower compare rows, which passes over further edges.
An import into a folder refuses two exports of one follower.

## Test
`FollowRecopyTest.anExportThatIsImportedOverAnOlderOneNeedsANewCopy`.

## Cost
An export that is loaded twice, or whose import starts over, needs a new copy too. An export of 0.9.3 or earlier has no job, and is not covered.
