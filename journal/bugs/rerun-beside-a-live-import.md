# A rerun beside a live import applied every line twice

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A paused import went on and finished while its rerun was checking the files. Both exited with 0, and 1,000 lines of `add` gave 2,000.

## Cause

The rerun first looked for a bookmark after the check, which takes as long as the files are large.

## Fix

It looks before the check too. If its own bookmark was there and is gone, it loads nothing and says why. The claim is also guarded on the refusal that it goes on from. What remains is the start of the JVM: a run that prints `Loaded` before the rerun has connected can't be told from one that ended before it.

## Test

`ImportRerunTest.aRerunLoadsNothingIfTheEarlierRunEndsBeforeItsClaim`

## Cost

One more read. With no cluster to reach, a faulty file is reported only by `--dry-run`.
