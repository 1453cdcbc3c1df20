# The follower's audit made PostgreSQL abort a migration

## Who found it

A tester of the repairs to the follower, a model.

## How it showed

After two new values of an enum, a migration that altered two of its tables got `deadlock detected`.

## Cause

This came with the audit of enums, and was never released. The audit held one table while it waited for another, which the migration had taken first.

## Fix

It waits 250 ms for a table, and then lets go of all and tries again. The first copy still waits for its locks, once.

## Test

`FollowLocksTest.whileItAudits`

## Cost

None.
