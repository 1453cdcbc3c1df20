# A resumed restore from an archive left out edges

## Who found it
A tester of the archive, undo and purge, a model.

## How it showed
The archive took a backup of the same revision between two runs. The second skipped other edges than the first had loaded, and exited with 0.

## Cause
The input was named by the graph's digest, but the batches follow the order of its vertices, which depends on where the replay began. Only the vertices were counted at the end.

## Fix
The name includes that order, so such a second run is refused. The edges are counted too.

## Test
`RestoreFingerprintTest` and `RestoreTest.aRestoreThatLacksAnEdgeFails`.

## Cost
Such a restore must start again in an empty cluster, and so must one from an archive that an earlier release began.
