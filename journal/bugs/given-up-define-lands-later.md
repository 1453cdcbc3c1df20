# A `define` that was given up could undo a later one

## Who found it

It was known from the code, by the model that gave `define` its retry key.

## How it showed

The command timed out at a node that held the request. After a second `define` had succeeded elsewhere, the node applied the first.

## Cause

The retry key protects a change only once one of its copies has applied.

## Fix

The command sends the header `Abreast-Unchanged-Since` with a revision, and the log refuses the change if the definitions have changed since. The refusal gives a newer revision, with which the command tries again. So only a sender that still waits can get past a later change, and unrelated changes don't refuse each other. The first attempt names revision 0, which spares a separate question.

The log already had this check for commits that use names, but took revision 0 for no check. So only the guard of a cluster's first definitions needs level 4. A deadline was rejected: it rests on the operator's clock, and leaves the time until it passes open.

## Test

`ResentPostTest.aDefineThatWasGivenUpUndoesNoLaterOne` and `DefinitionsTest.aChangeThatNamesOlderDefinitionsIsRefusedUnlessItHasApplied`.

## Cost

Once a cluster has definitions, the command sends its file twice, and waits twice for a `--url` that is silent. A request that enters at a node before 0.5.0 is not protected.
