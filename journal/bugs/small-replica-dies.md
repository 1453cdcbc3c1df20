# A replica died when the graph outgrew it

## Who found it
An earlier tester, a model. The tester of staying up, also a model, wrote the script.

## How it showed
A replica with 1,200 MiB of memory said that it was ready until just before it ran out, and then died.

## Cause
The graph's limit comes from the voters alone, and a replica applied every block whatever its own memory.

## Fix
A replica stops following when its graph is past the memory that its capacity stands for and the process is really within a margin of its limit
(`ReplicaRoom`). It sends its children away, serves nobody, and says why. It refuses a copy that could not fit in the same way.

Stopping at the capacity alone was rejected. That figure is cautious, and replicas that work well past it today would have stopped.

## Test
`WholeReplicaTest.aReplicaThatTheGraphOutgrowsStopsOnlyOnceItsMemoryIsReallyShort`.

## Cost
A replica past its capacity gives up 128 MiB, or a sixteenth of its memory, before the end. It reads two files of `/proc` for each 256 KiB of blocks.
Memory that other programs take is not counted. Speed was not measured.
