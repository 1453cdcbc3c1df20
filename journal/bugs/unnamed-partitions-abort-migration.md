# Partitions that are locked in one statement abort a migration

## Who found it

A tester of the follower's fixes, a model.

## How it showed

The follower's user could read three partitions only through their parent. Two were busy for a moment, a migration held the third, and PostgreSQL aborted the migration. Release 0.5.0 does so too.

## Cause

One statement locks all partitions, and `lock_timeout` applies to each anew. The [redesign of the locks](awaited-lock-aborts-migration.md) raised it from 100 ms to 500 ms.

## Fix

**None was tried; it is a known issue.** To try: bound such a statement with `statement_timeout`, and take its error for a busy table.

## Test

`testing/known-issues/connectors/unnamed-partitions-abort-migration.js` shows it.

## Cost

None.
