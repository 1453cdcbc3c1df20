# The rows of unchanged guards filled the leader's heap

## Who found it

It was a known issue with no script. The tester of load and awkward input in 0.9.0, a model, showed it.

## How it showed

One connection sent five commits a second, each with an `unchanged` guard on 15,000 rows, and sent none of them again. A leader with 256 MiB ran out of heap.

## Cause

The views of up to 64 commits stay open for 15 s. Each `GuardConsole` kept its own decoded rows, to apply deltas to, and nothing counted them or its parameters.

## Fix

The rows are kept as JSON, and a `GuardRoom` of a sixteenth of the heap counts them with the parameters. A console that grows past 64 KiB while the others fill the room ends as `overloaded`. When its commit comes again, the leader closes the views whose commits have stayed away for 500 ms. The JavaScript client waits at most 410 ms between tries. Keeping only a digest would not do, since rows that change and change back are unchanged.

## Test

`LongGuardsTest.viewsThatLackRoomEndThoseWhoseCommitHasStayedAway` was seen to fail first. `GuardConsoleTest.largeGuardsTakeTurnsOnceTheirRowsFillTheRoom` needs the new constructor, so it was seen to fail with a room that refuses nothing.

## Cost

Each delta of such a guard decodes its rows again. Very many large guards at once take more tries.

A first version cleared the rows before its console had closed, so a push in between failed the guard with `internal`. A tester of the fix, a model, found that. `GuardConsoleTest.aPushThatCrossesTheCloseIsNoFault` shows it.
