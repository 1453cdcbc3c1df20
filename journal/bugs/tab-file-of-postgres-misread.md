# PostgreSQL's default COPY format was read as CSV

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

Backslashes stayed doubled, quotes were stripped, and rows between two lone quotes became one field.

## Cause

Tabs and `\N` were understood, and the rest of that format was not.

## Fix

A file with tabs is searched for signs of either format. It is read with escapes if it has `\N` and a doubled backslash or a lone quote, and as CSV if PostgreSQL can't have written it or both readings agree. Otherwise it is refused until `--quote` says which. With no `\N` and no backslash, well-formed quotes are CSV's, as a spreadsheet writes them.

## Test

`MisreadsTest.theTextOfPostgresCopyIsReadWithItsEscapes` and the two tests after it.

## Cost

One more pass over files with tabs; not measured. One whose only backslashes are as in `C:\new` needs `--quote`.
