# After many refused commits, an idle node refused every subscription

## Who found it
The first tester of the live engine, a model.

## How it showed
After 130 large refused commits, every subscription got `overloaded` until a commit was accepted.

## Cause
What the refused commits took back filled the history, so the graph pinned its newest revision anew. The coordinator kept the old pin, since the revision was the same.

## Fix
The coordinator takes the new pin when its own is no longer readable.

## Test
`StartingOverTest.aGroupOpensAfterRefusedCommitsHaveFilledTheHistory`.

## Cost
One more check in each turn. Not measured.
