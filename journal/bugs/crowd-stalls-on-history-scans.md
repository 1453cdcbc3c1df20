# A crowd on a one-core node waits over a minute

## Who found it

The tester of the last fixes to 0.7.0, a model.

## How it showed

Hundreds of consoles reached a one-core node that had no views yet, under thousands of commits a second. Many got nothing for over a minute, while the node said that it was ready.

## Cause

A first evaluation that ends long after its revision needs a scan of the history since. One scan serves all that have ended by then. But the scan was
one brief task of the slow lane, so on one thread a whole scan alternated with a single slice of one evaluation. Each evaluation got a scan of its own, and each scan was longer than the last.

## Fix

The scan works in slices, which alternate with those of the long jobs. It takes about half of the thread, and the evaluations that end meanwhile share the next one.
Reads no longer wait behind a whole scan either.

With 1,500 consoles and up to 10,000 commits/s, the last console was served after 80 s before and 15 s after, and the median one after 22 and 11 s. These are single runs,
side by side. With 600 consoles and 5,000 commits/s the stall did not show on this machine.

Two other ways were weighed and not built. As one long job among hundreds of runaway queries, a scan that cheap groups wait for would get almost no turns.
A view that started over instead would end late again, and need another scan.

## Test

`NewWatchesTest.aLongCatchingUpTakesTurnsWithTheLongJobsOfTheSlowLane`.

## Cost

A scan takes up to twice as long while long jobs run.
