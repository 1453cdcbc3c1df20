# A killed import of lines with their own keys could not go on after a minute

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

The rerun got `outcome_forgotten` for a line that had applied, and said that it had not.

## Cause

The line and its count were two commits, and only the retry table knew of the first.

## Fix

The line writes a receipt vertex in its own commit, and the commit that counts it deletes that. A rerun looks for the receipt. Where there is none, `outcome_forgotten` is reported as what it is.

## Test

`ImportRerunTest.aLineWithItsOwnKeyAppliesOnceThoughItsOutcomeIsForgotten`.

## Cost

One more change in each of the two commits; not measured. The line's own writer gets `seq_reused` if it sends the line within a minute after the import has.
