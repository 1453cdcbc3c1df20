# truncate() split a day in two

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

Where the clocks go back from 01:00 to 00:00, `datetime.truncate('day')` of a later time gave the second midnight.

## Cause

The value's own offset was preferred for every unit, which is right only for hours and below.

## Fix

For a day or more, the earlier of two offsets is taken. Dropping the preference altogether would have refused `truncate('millennium')`, since a local time before standard time needs an offset.

## Test

`AnswersTest`. `EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured.
