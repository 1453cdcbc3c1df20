# A column's name was lent to another column unseen

## Who found it

The tester of the clients and connectors, a model.

## How it showed

While the follower was down, two columns were renamed, a row was updated, and the names were put back. The graph got the other column's value.

## Cause

The stream tells a column by name and type, and the catalog was as before.

## Fix

Renaming keeps the order of columns. So a column that was altered lately must be at a place in the stream that its number allows. Where two places are allowed, [the rows decide](migration-undone-still-unseen.md).

## Test

`FollowSchemaTest.aColumnsNameThatWasLentToAnotherStopsItAndADroppedNeighbourDoesNot`.

## Cost

One query each time that PostgreSQL describes a table.
