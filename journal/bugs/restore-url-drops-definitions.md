# `restore --url` dropped every named query and write

## Who found it

The tester of the operator's commands, a model.

## How it showed

It said "Restored" and exited with 0, and the cluster had no definitions.

## Cause

It sent only vertices and edges.

## Fix

It stores the definitions before any data, so a token that lacks the right stops it before it begins. It overwrites none that differs. One
that the cluster finds faulty is named, and the rest are stored.

## Test

`DataTest.aRestoreCarriesDefinitionsAndGoesOnOnceAFullClusterHasRoom`.

## Cost

A backup with definitions needs an `admin` token.
