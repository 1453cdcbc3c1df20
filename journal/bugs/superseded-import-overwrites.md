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

## What is left
A line within about 130 bytes of the limit of 16 MiB has no room for the guard. Cutting it would show half of a line, and refusing it would refuse exports that load today.
The retry key in the header takes no room, and a new run could use up the old run's next key. That was not built: the key names a batch, so it would miss a run that moves on between the new run's look and its claim.
`testing/known-issues/connectors/superseded-import-sends-one-line.js` shows the case.

A line with its own key can't be guarded on a token, since its key stands for one body in every run. So a replaced run can still apply that one line, at most once. If the line has Cypher, the run can also still go on. That was not run.

## Test
`ImportRerunTest`: `aLineThatIsSentAloneIsRefusedOnceAnotherRunHasTakenOver` and `aLineWithItsOwnKeyDoesNotBringBackAReplacedImport`.

## Cost
None.
