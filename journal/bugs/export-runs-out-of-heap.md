# `export` ran out of heap on values of 100 KB

## Who found it

The tester of the operator's tools, a model.

## How it showed

It died on a machine with three times the backup's size, though the manual asks for twice.

## Cause

Each of up to nine workers made the text of 1,000 vertices, whatever their size.

## Fix

A worker makes two commits of its chunk, and the writing thread makes the rest as it goes.

## Test

`ExportTest.largeValuesBecomeTextAFewCommitsAtATime`

## Cost

A graph of large values is exported mostly on one core. Not measured.
