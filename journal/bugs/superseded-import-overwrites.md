# An import that had been replaced still wrote

## Who found it
A tester of 0.9.2, a model, by reading. The tests below then showed it on that release.

## How it showed
A line of an export was held up on its way. The command was run again and ended, a client changed the vertex, and the late line overwrote that change.
In a second form, an import stood still at a first line with its own `writer`, and an edited copy took its place. The first then went on to its end, so their shared lines applied twice.

## Cause
Three kinds of line don't travel in the commit that counts them: one with an empty name, one that leaves no room for the bookmark, and one with its own key. None was guarded on the claim.
And a run that found its bookmark gone after a line with its own key put it back, since that line might have deleted it.

## Fix
The first two kinds are guarded on the run's token. A run puts its bookmark back only after a line that can have deleted it, which takes Cypher or a delete under `_Import`.

That left two cases. A line within about 130 bytes of 16 MiB had no room for the guard, and a line with its own key can't have one, since its key stands for one body in every run.
Release 0.10.0 closes both with [the job's token](../jobs.md), which travels outside the body and the retry hash.

## Test
`ImportRerunTest`: `aLineThatIsSentAloneIsRefusedOnceAnotherRunHasTakenOver` and `aLineWithItsOwnKeyDoesNotBringBackAReplacedImport`.

## Cost
None.
