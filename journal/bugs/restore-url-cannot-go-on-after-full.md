# `restore --url` could not go on after `graph_full`

## Who found it

The tester of the operator's commands, a model.

## How it showed

It said to run it again, and then refused because the cluster was not empty.

## Cause

A refusal deleted the bookmark, as it does for an import, whose input is then corrected.

## Fix

A backup is never corrected, so a restore keeps its bookmark at any refusal.

## Test

`DataTest.aRestoreCarriesDefinitionsAndGoesOnOnceAFullClusterHasRoom`.

## Cost

None.
