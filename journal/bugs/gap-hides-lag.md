# A slow group with `every_ms` looked live after each push

## Who found it
The tester of pacing, a model, by reading, before any release had it.

## How it showed
A group with a gap of 5 s had members that took many seconds. Its notices stopped after each push, so rows that were 21 s old counted as live. On 0.10.0 they never did.

## Cause
The lag of a paused group counted from the end of its gap, however old its last cut had been when it closed.

## Fix
The group keeps that age as lag, so the gap excuses only its own length.

## Test
`PacingTest`.

## Cost
Eight bytes for each group.
