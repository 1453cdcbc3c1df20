# One client's reads made a ranking fail for everyone

## Who found it
The second tester of the live engine, a model.

## How it showed
After five reads for a store that stocks nothing, every store's subscription to that query got `too_expensive`.

## Cause
Each pass that found too few rows doubled the plan's hint of how many candidates to take, and only a success lowered it.

## Fix
The hint is at most 64 candidates a row. An evaluation that began with a raised hint and passes a limit resets the hint and starts over once. The cap alone would not do, since 64 times a large LIMIT is still too many.

## Test
`CheapQueriesTest.whatOneViewOfARankingNeededDoesNotEndTheNext`.

## Cost
A ranking that needs over 64 candidates a row takes more passes in each new view. Not measured.
