# A space as the separator loaded a row that was not in the file

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A file of three columns got a vertex "\0end", and its numbers became text.

## Cause

The mark that is read after each file had spaces in it.

## Fix

The mark is one character that no UTF-8 text can end in.

## Test

`MisreadsTest.aSpaceMayBeTheSeparator`.

## Cost

None that is known; not measured.
