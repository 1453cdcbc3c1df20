# A replica that was far behind copied over the last copy of acknowledged commits

## Who found it

A tester of recovery, a model.

## How it showed

An only voter was put back to a snapshot, and took 150 MB of commits. Its stopped replica had 50 acknowledged commits that the voter had lost.
It started, copied the graph over them, and logged no difference.

## Cause

Histories were compared only by digest, which takes the block at the replica's revision. Two more ways led to a copy with no comparison: a block too
large for the replica's heap was looked for first, and a request for a copy named no history, though the voter might have been put back since the last question.

## Fix

Commit times never fall, and a replica already sends the time of its last commit. A voter that is put back has no commit between the snapshot and its
next start, and all that it lost lies there. So each voter notes its pauses of a second or more, and refuses a replica whose last commit is inside one.
That is a proof, so a replica on the true history is never set aside. Of more than 4,096 pauses, the shortest for its age goes. They are saved before each
checkpoint, and a replay finds the later ones again. The comparison now comes first, and a request for a copy names the replica's head.

Not built: a digest for every block grows by up to 1.4 GB a day. Keeping the old files at every copy doubles the disk, and the next long absence pushes them out.

## Test

`DifferingNodeTest.aReplicaThatIsFarBehindSetsItsFilesAsideOnlyIfTheVoterHasLostItsCommits`, and in `DivergenceTest`,
`aReplicaThatDiffersIsToldSoThoughItCouldNotTakeTheBlocks` and `noCopyIsGivenInPlaceOfCommitsThatTheSourceLacks`. All three failed without the fix. Also `PausesTest`.

## Cost

A file of up to 64 KiB, written with each of a voter's checkpoints, and 24 bytes in a request that older nodes ignore. A node that is behind a replica gives it no copy.

The check is not complete. It misses commits made at times at which the voter's clock, put back with it, stood again. Pauses don't travel with a checkpoint,
so a voter that came later knows none of the earlier ones. So a replica now [keeps its old files at every copy](clock-put-back-hides-a-lost-history.md) after all.
