# The manual let an overloaded node end running groups

## Who found it

A model that compared the manual of 0.9.0 with the promises of earlier releases.

## How it showed

By reading, an overload could end a group and then refuse it. The promise had been that it only delays pushes, refuses new groups or forces a resync.

## Cause

[Shedding](../room.md) was added, and the promise was weakened to allow it.

## Fix

The promise [is restored](../promises-and-contradictions.md). Both clients keep a group that a node sheds, mark it stale, and get it back once a node has room. That can take as long as the overload lasts.

## Test

The fault `shed` of the fault suite, on real processes.
