# A view that grew within one gap ended with `too_expensive`

## Who found it
The tester of pacing, a model, by reading, before any release had it.

## How it showed
A group with `every_ms` of 20,000 watched a total to which 40 commits each added about a million steps. It ended, though it lived without the gap, and with it on 0.10.0.

## Cause
A view may grow by 16 million steps in each advance. A parked view takes all the commits of its gap in one.

## Fix
The advance that follows parking may start over with the full limit, as one that saves routing may.

## Test
`PacingTest`.

## Cost
A view that runs away after a pause takes up to 200 million steps before it ends.
