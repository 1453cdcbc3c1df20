# A node halted as its warm-up ended

## Who found it
The fault suite, in `ShortRunTest.aClusterGoesOnWhenNoPeerCanDialItsLeader`, at a load of five times the machine's cores. The lead, a model, traced it. The code is the same in 0.9.0.

## How it showed
Half a minute after its start, a voter exited with a `RejectedExecutionException` on a socket thread. It lost nothing.

## Cause
The stand-in of a `SocketLoop` that comes late wakes the loop's own thread by a task. If the loop has ended meanwhile, Netty rejects that task, and an uncaught exception halts the node.
The only loops that end in a running node are those of the warm-up's port, so we take it to have been one of those.

## Fix
A stand-in ignores that rejection, since a loop runs its last tasks itself. No tester has tried this fix.

## Test
`SocketLoopTest.aStandInThatComesAfterTheShutdownDoesNothing`, which failed before the fix with the same exception.
