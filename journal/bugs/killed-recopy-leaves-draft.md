# An interrupted new copy leaves its draft publication

## Who found it

A tester of the follower's fixes, a model.

## How it showed

After an interrupted `--recopy` and a plain start, the draft kept a table that was not followed. Once that lost its key, its updates were refused.

## Cause

Only the next publishing and `--drop` remove the draft, which came with [publishing one table at a time](autovacuum-starves-publication.md).

## Fix

**None was tried; it is a known issue.** To try: drop it at each start, once the slot is taken.

## Test

`testing/known-issues/connectors/killed-recopy-leaves-draft.js` shows it.

## Cost

None.
