# A refused line with its own key stayed refused, with an outdated cause

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

After the graph was corrected, the rerun got the first refusal again.

## Cause

A key keeps its first outcome, and the advice did not say so.

## Fix

The message and the manual say that the line needs a new `seq`.

## Test

`ImportRerunTest.aRefusedLineWithItsOwnKeyIsSaidToNeedAnother`.

## Cost

None that is known; not measured.
