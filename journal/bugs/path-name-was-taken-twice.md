# A written path's name could be given to a vertex too

## Who found it
A tester, a model, as a lead.

## How it showed
`CREATE p = (:A), (p:B)` was accepted, and `p` then meant the path.

## Cause
The names of a clause's paths enter the scope only at its end, so a later vertex or edge didn't meet them.

## Fix
A new vertex or edge is checked against those names too. Only the newest edition refuses, so old logs replay as before.

## Test
`RefusalTest.aNewPathsNameIsTakenExceptInOldLogs`.

## Cost
A stored write of this form is refused until it is mended.
