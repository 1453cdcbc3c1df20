# `recover` ran out of memory after a set-aside entry had failed

## Who found it

The tester of a fix, a model.

## How it showed

Under `ulimit -d`, the entry failed as expected, and `recover` then died as it made an empty graph to start again. No release had this fault.

## Cause

A closed graph gives its pages back, but stays mapped until it is collected, and mappings count toward that limit.

## Fix

`recover` lets go of the old graph, asks for a collection, and waits for room for the new one. Unmapping in `Graph.close` was ruled out, because a reader
may still be at work in a closed graph. Where the system kills the process instead, as in a container, `--without-set-aside` avoids the entry.

That alone failed at 4 of 36 limits, because the collector itself found no native memory. So a reserve is held while such an entry may be tried, and freed first.

## Test

The tester's script. There is no JUnit test of the limit, which needs a process of its own and millions of vertices.
`SetAsideTest.aRecoveryStopsBeforeTheEntryAndSaysSo` covers starting again.

## Cost

One collection each time that `recover` starts again (not measured). A folder with a set-aside entry needs 64 MiB more, or 4 MiB for each core if that is more,
unless `--without-set-aside` is given.
