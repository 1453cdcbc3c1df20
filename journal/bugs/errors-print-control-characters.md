# A console's text reached an operator's terminal raw

## Who found it

The tester of tokens and tenants, a model.

## How it showed

An error of `abreast commit` quoted a stored id with its terminal escapes. A node's log did the same with a refused query.

## Cause

Only tables and a few messages spelled out control characters.

## Fix

Every command's error, and every message and exception in a node's log, passes through `Table.plainLines`. It spells out control characters and indents later lines, so that a line break can't forge a message.

## Test

`CommandsTest.errorsAndTheLogSpellOutTheControlCharactersThatTheyQuote`.

## Cost

The lines of a stack trace in the log are all indented by two spaces. Speed was not measured.
