# A replica deleted a last copy that the voters had once confirmed

## Who found it

The fixer of kept folders, a model, by reading. A later fixer, also a model, reproduced it.

## How it showed

Three voters were put back to a snapshot, with their clocks. A replica had the last copy of 50 commits. It took a copy of the graph, and deleted `before-copy-1` at its next checkpoint, since its disk was short.

## Cause

A kept folder counted as spare if the leader of several voters had once confirmed it. That says nothing of what the voters hold now.

## Fix

A copy now ends with the sender's kept digests, from the replica's revision on. If they lead from the end of a kept folder to the loaded graph, the replica notes that end in `blocks/forebears`. Only such a folder is spare.
The rule needs no clock and no trust in the voters, since the replica's own files hold the commits.
A first version let the replicas of an only voter delete by it too. `testing/old-disks/kept/no-hard-links.js` showed that they keep every folder, and they still do.

The note lies among the blocks so that it leaves with the history that it describes, even under an earlier release. A mark inside the kept folder was the first idea. It would have outlasted a later fork.

The request for a copy has a new last field, which asks for the digests. So older nodes neither send nor get them. They are read on the thread that writes the copy, and the feed's handshake still never blocks.

A commit is acknowledged before any replica has it. So no rule can make a replica that is killed keep what it had only in memory.

## Test

`ComparedFoldersTest.aCopyFromSuchVotersDoesNotMakeTheReplicasOldFilesSpare` and `testing/old-disks/kept/majority-and-clocks.js` failed without the fix. `KeptHistoriesTest` has the new rule.
`testing/known-issues/recovery/copy-brings-too-few-digests.js` shows what is left.

## Cost

A copy is up to 16 MiB longer. More folders stay until the operator deletes them: those from before an absence of over a million log entries, those that earlier releases kept, and `before-repair-N` and `before-voting-N`.
Sparse digests would reach further back, but the proof needs the one at the replica's very last block.
