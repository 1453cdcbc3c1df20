# A later file's header was dropped though it said something else

## Who found it

The tester of the clients and connectors, a model.

## How it showed

In a table of two files, the second's time zone, label and `:IGNORE` had no effect, with exit 0.

## Cause

A later header was matched by names and types, never by options, and any type matched a plain name.

## Fix

A later heading may say less than the first. One with another option, or with a type that the first lacks, refuses the import. A header from `--header` still overrides the files'.

## Test

`MisreadsTest.aLaterHeaderMayNotSayMoreThanTheFirst`

## Cost

None.
