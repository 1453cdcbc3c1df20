# A foreign key to a customer called Null made no edge

## Who found it

The tester of the clients and connectors, a model.

## How it showed

The vertex and the property loaded, and the edge was left out in silence.

## Cause

`null` in any case counted as no key.

## Fix

Any spelling but `NULL` is a key if the import's files have a vertex with that id.

## Test

`MisreadsTest.aKeyCalledNullLinksOnlyIfTheFilesHaveSuchAVertex`

## Cost

An interrupted import that has such an id starts over after the upgrade.
