# A paced group waited for a minute

## Who found it
The tester of pacing, a model, by reading, before any release had it.

## How it showed
On a stepped node that stayed 50 ms late while costly groups kept coming, some had no push for 58 s. The manual allows 10 s.

## Cause
A debt was capped at what a group earns in 10 s at the level of that moment. The level then fell, and the groups that came later kept it low.

## Fix
A pause also ends after 10 s of earning, at whatever level. The longest wait in the same scene is 10.2 s.

## Test
`PacingTest`.

## Cost
That scene has a fifth more advances, since those groups are now served.
