# A primary key that was dropped and made again lost rows

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

A migration dropped the key, renumbered four rows and added the key. The graph had one row left.

## Cause

The fact held only the key's columns, while a batch assumes that the key was unique all along.

## Fix

The new fact about the key holds its constraint's oid.

## Test

`FollowSchemaTest.soDoesAChangeOfKeyOrOfSchemaName`.

## Cost

The follower now also stops when a key is made anew harmlessly, as by widening its column.
