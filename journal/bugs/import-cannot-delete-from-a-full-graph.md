# An import of deletes could not make room

## Who found it

The tester of the clients, the connectors and the operator's tools, a model.

## How it showed

In a full graph, an import of deletes got `graph_full` at every run.

## Cause

An import claims its bookmark in a commit of its own, before it frees anything.

## Fix

From level 9, a small commit that names only `_Import` vertices may pass the limit by about 256 KiB. Sending the claim with the first batch was considered, but a dead run's first batch could then apply after a later run had finished.

## Test

`FullGraphTest.anImportOfDeletesMakesRoom`.

## Cost

A graph that is further past its limit, as after the limit was lowered, still needs its first deletes as plain commits.
