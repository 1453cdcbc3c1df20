# One stored value or empty name made an export unloadable

## Who found it

The tester of suspected losses, a model.

## How it showed

Cypher had grown a list past 16 MiB of JSON. `import` then loaded nothing of the export, and `restore --url` stopped for good. An empty name
did the same.

## Cause

The export wrote what no request can hold.

## Fix

`export` and `restore --url` name each such value or name, carry all the rest, and exit with 1. Carrying a value in pieces, by Cypher
appends, was the other choice. By the tester's report the budget of steps stops plain text at 4 MB, so it was not tried.

From feature level 3, a statement that would write more to one vertex or edge than a request holds gets `too_large`. So no new such value arises,
and a mirror can take each change of the feed.

## Test

`OmissionsTest`, and `PortableWritesTest.aValueCannotGrowPastWhatARequestHolds`.

## Cost

Those values and names reach another cluster only by `restore --data`.
