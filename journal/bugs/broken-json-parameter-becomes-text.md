# A broken JSON parameter of several lines was taken as text

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

A list with a comma too many became the id of a vertex.

## Cause

The pattern for "starts like JSON" matched only one line.

## Fix

It matches any number of lines, and leading space.

## Test

`CommandsTest`, where it runs `query` with a broken list.

## Cost

None that is known; not measured.
