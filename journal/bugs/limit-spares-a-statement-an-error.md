# A statement with `LIMIT` applies where the same read fails

## Who found it
A tester of the core, a model.

## How it showed
A regular expression was too costly for the last job's text. The read got `too_expensive`, and the statement applied with the right rows.

## Cause
`Risks` tries the expression only on the empty text.

## Fix
It is open.

## Test
`testing/known-issues/guards/limit-spares-a-statement-a-reads-error.js` is expected to fail.
