# Many changes of definitions ended the history of named queries

## Who found it

The testers of the core and of the operator's tools, both models.

## How it showed

After 17 changes, a named read at a revision of a second ago got `compacted`, though its definition had not changed.

## Cause

A node kept 16 sets of definitions.

## Fix

It keeps every set that history can still use, and sets share their unchanged definitions.

## Test

`DefinitionsTest.theirSizeAndTheirHistoryAreBounded`. It used to assert the old bound, and now lets history pass first.

## Cost

The sets may take a thirty-second of the heap. Past that the oldest go, but never the last 16.
