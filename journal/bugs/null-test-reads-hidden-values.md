# A null test paid for the size of hidden values

## Who found it

The tester of a fix to permissions, a model.

## How it showed

Another tenant's long notes made a console's write `too_expensive`, and the steps that were left told a note's length to 10 characters.

## Cause

`l.note IS NOT NULL` is a flag, so it goes before a costly permission. But it read and paid for the whole value. Reads and groups did the same for values of over 64,000 characters, and `l.note = true` for any.
Under an `OR`, a flag that held no boolean also failed the query if the permission beside it gave null.

## Fix

A flag reads an outline of its property: a text or a list comes as an empty one, and only the start of its cell is copied. No flag can tell the two apart, and errors name only the type.
In the permission that is copied out of an `OR`, a flag accepts a value that is no boolean, and leaves the error to the `OR` itself.
The same search found that an index's range let any comparison that mentioned its property go first, such as one with a `CASE`. Now only the bounds do.

## Test

The view module's `TenantsTest` has flags on long values, `aFlagThatHoldsNoBooleanIsNoErrorWhereThePermissionGivesNull` and `anIndexAnswersOnlyTheBoundsOfItsProperty`.
It now runs each form with a flag and without one. To pay for that, the oracle is asked about only one of the two graphs, whose answers must be equal, and a guard's budget is filled without building a list.

## Cost

Commits change only at feature level 5, where a flag costs no more than before. Among 2,400 generated queries, a view with a flag under an `OR` took up to 33% more memory, and one with a comparison that is no bound up to 26% more. Speed was not measured.
