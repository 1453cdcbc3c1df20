# A small replica died of the copy that it loaded

## Who found it
A tester of the fixes to replication, a model.

## How it showed
An empty replica with 900 MiB copied ten million small vertices, and ran out of memory.

## Cause
It judged the copy by its 163 MiB on the wire, and the graph took 915 MiB once loaded.

## Fix
A replica watches its memory while it loads any checkpoint, by the same rule as for blocks. If that runs short, it drops what it has loaded, keeps its
files, and says that it is too small.

Sending the source's figure with the copy was rejected. That includes the retry table and part-used pages, so it would refuse copies that fit, and it
would not help at a restart.

## Test
`WholeReplicaTest.aReplicaStopsLoadingACheckpointThatOutgrowsItAndKeepsItsFiles`.

## Cost
Past its room, a loading replica reads two files of `/proc` for each 256 KiB. Speed was not measured. The blocks that it replays from its own
files after the checkpoint are not watched.
