# A comment in a CSV file changed how rows were read

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A `# ` comment with `,"` in it swallowed the rows up to the next quote. A line of `--comment` made a file of PostgreSQL's COPY read as CSV.

## Cause

The parser saw the comment before it was known to be one, and the search for escapes knew only the default comments.

## Fix

A comment that spans lines is refused, with the option that skips it. The search passes over comment lines.

## Test

`MisreadsTest.aQuoteInACommentHidesNoRow` and `aCommentSaysNothingOfEscapes`

## Cost

None.
