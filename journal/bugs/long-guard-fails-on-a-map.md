# A long guard failed on a map in its row

## Who found it
A model, while it wrote scripts for the known issues.

## How it showed
A `some` guard that scanned 30,000 shifts and returned ``{`$int`: '5'}`` got `too_expensive`. It held while the label was small.

## Cause
The leader watches long guards as a client would, so their rows were encoded for a push. No push may carry such a map, since a client would read it as a number. That ended the guards' group.

## Fix
A `some` or `none` guard asks only whether there is a row. Its console now says so, and its pushes have one empty row or none.
That alone changed nothing, since a view encodes its result ahead for all its consoles, and ended itself if it couldn't. It now keeps that refusal, and only the groups that need the rows end with it.
We did not wrap the guard's text in `EXISTS`, since it would no longer share a view with the consoles that watch it.

A long `unchanged` guard still needs its rows, and is refused if they hold such a map. No client can have read those rows, so its digest is of other rows and the commit would be refused anyway.

## Test
`GuardConsoleTest.rowsThatNoPushCouldCarryDecideAGuardAllTheSame`.

## Cost
None.
