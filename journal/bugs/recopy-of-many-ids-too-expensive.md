# A new copy can't list a million ids that begin alike

## Who found it

The tester of the clients and connectors, a model.

## How it showed

With a million keys that share 200 characters, `--recopy --in-steps` exits with `too_expensive`.

## Cause

The query that lists the old vertices in pages, in the order of their ids, passes its limits. By reading: an index tells strings apart by their first 128 characters, so to the index all these ids tie, and each page must look at every one. That fits a run in which 30 shared characters passed.

## Fix

**None; it is still a known issue.** Halving the page at each refusal, from 50,000 rows down to 1,562, was tried and did not help. So the cost seems to lie in the label's size, and not in the page's.

## Test

`testing/known-issues/connectors/recopy-of-many-ids-too-expensive.js` shows it.

## Cost

None.
