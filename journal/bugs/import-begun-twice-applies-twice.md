# An import that was begun twice applied every line twice

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A second run began while the first still checked its files. One of them loaded and ended before the other claimed anything, and 300,000 lines of `add` gave 600,000, with exit 0 from both.

## Cause

A run knew of another only by its bookmark, and a run that had begun and ended in the meantime had left none.

## Fix

An import that isn't safe to repeat has a writer name of its own. A run's claim has a seq from the revision at which its command began, and its last commit one from a revision after its last batch, so the claim of a run that began earlier expires. A vertex that marks a run while it checks was rejected: a file with a fault, or Ctrl-C, would leave it in the graph.

A tester of the fix, a model, found two faults in its first form. The last seq came from the claim's revision, which missed a run that began while the bookmark was taken out. And a claim that was refused, as by a full graph, used up its seq without a revision, so each rerun was told that another run had ended.

## Test

`ImportRerunTest.aRerunLoadsNothingIfTheEarlierRunEndsBeforeItsClaim` with `hadBegun` false, the test after it, and `FullGraphTest.anImportThatAFullGraphRefusedIsNotTakenForOneThatEnded`.

## Cost

Two more reads, and a writer name for a day.

## A run that was paused for a day
The cluster had forgotten the writer by then, so such a run could still apply every line twice. It now stops if 20 hours have passed, by its own clock, since it began or last sent a batch. A deadline on the claim would have depended on the leader's clock too.
`ImportRerunTest.aRunThatHasStoodStillForADayLoadsNothing` shows it. That test needs the new clock, so it was not seen to fail first.
A line with its own `writer`, or a first line whose guard may see the bookmark, can still apply twice if it is held up for a day after that check.
