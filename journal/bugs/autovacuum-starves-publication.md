# Automatic vacuums starved the follower's publication

## Who found it

A tester of the fixes to the follower, a model.

## How it showed

With eight tables that were due for a slow vacuum, and a naptime of 2 s, the first start never ended, and cancelled vacuum after vacuum. Release 0.5.0 started.

## Cause

One statement published all tables, and so needed all their locks at once. A vacuum gives way only to a long wait, which was safe only for one table at a time.

## Fix

Each table is added in a transaction of its own. They go into a draft, which replaces the publication once it is whole, so that a failure leaves the old one. The next copy, or `--drop`, removes a draft that a killed follower left.

## Test

`FollowLocksTest`: `itPublishesTablesThatAreNeverFreeTogether`, and for the draft `aPublicationThatCannotBeMadeLeavesTheOldOne`.

## Cost

One commit in PostgreSQL for each table, at each copy that makes a publication; not measured.
