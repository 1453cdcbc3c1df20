# A new copy can't list a million ids that begin alike

## Who found it

The tester of the clients and connectors, a model.

## How it showed

With a million keys that share 200 characters, `--recopy --in-steps` exits with `too_expensive`.

## Cause

The query that lists the old vertices in pages, in the order of their ids, passes its limits. By reading: an index tells strings apart by their first 128 characters, so to the index all these ids tie, and each page must look at every one. That fits a run in which 30 shared characters passed.

## Fix

When the pages are refused, a copy in steps deletes the first 50,000 vertices again and again, which needs no comparison of ids. Without steps, and for a `TRUNCATE`, the follower stops and names that way out. Ids of that bulk come near a stage's limit anyway.

| Tried, with a million ids of 232 characters | Outcome |
| --- | --- |
| Halving the page at each refusal | no help: comparing each id with the page's start costs the steps |
| A range of ids with no order | `too_expensive` too |
| Splitting the label by the ids' ends | it passed, but costs steps for each character too, so longer ids would not |
| `SKIP` | it passed, but the node must hold all that it skips |

## Test

`FollowLargeTest.aNewCopyReplacesManyIdsThatBeginAlike`

## Cost

Each page reads the whole label, which took 6 to 11 s for a million ids on a busy machine. By reading, a label of several million such vertices passes the limit of steps even so.
