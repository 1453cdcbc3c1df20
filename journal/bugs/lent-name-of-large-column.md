# A lent column name went unseen if the other column's value was large

## Who found it

A tester of the repairs to the follower, a model.

## How it showed

Two columns swapped names and swapped back around an update. PostgreSQL had 'new', and the graph kept 'old'.

## Cause

PostgreSQL leaves out a large value that an update didn't change, and the audit passed whatever was not sent.

## Fix

A doubted column that was not sent must be as the graph has it.

## Test

`FollowSchemaTest.aLargeValueThatWasNotSentHidesNoLentName`

## Cost

One more read of the graph for each page of such rows.
