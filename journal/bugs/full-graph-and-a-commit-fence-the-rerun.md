# A rerun after a full graph can be told that another run has ended

## Who found it

A tester of the fixes to the import, a model.

## How it showed

The rerun began at the revision of the refused run, another client committed while it checked its files, and it loaded nothing.

## Cause

The refused claim used up the seq, and any newer revision is taken for another run.

## Fix

**None; it is still a known issue.** To try: leave room between seqs, and retry with the next.

## Test

`testing/known-issues/connectors/full-graph-and-a-commit-fence-the-rerun.js` shows it.

## Cost

None.
