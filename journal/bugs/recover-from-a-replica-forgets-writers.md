# After a recovery from a replica, a resend applied twice

## Who found it
The tester of the operator's tools, a model.

## How it showed
A cluster was recovered from a replica's folder. A commit that was sent again over HTTP with its `writer` and `seq` applied a second time.
The command even chose the replica over a voter with the same commits, if it was named first.

## Cause
Blocks had no retry keys, and a replica's checkpoints had no writers.

## Fix
A voter's folder wins a tie, and gives the first outcome. From feature level 9, each block also ends with the writers and highest seqs of its commits (`BlockKeys`).
A replica keeps those for a day, in its checkpoints and in the copies that it sends. A recovery from it marks all seqs up to them as forgotten, so a resend gets `outcome_forgotten`.
New writers and higher seqs go on at once. Digests, outcomes and backups are as before.

Refusing every unknown key for a minute was not built, since it would turn away new writers. Nor was sending whole outcomes to replicas, which would cost each of them the memory for returned rows.

Two cases are left. A replica may not know a commit from before level 9, which the command says. And a commit that was refused has no block, so its resend may be decided again, and apply for the first time.

No rule can single out the first case. Below level 9, a replica's files are the same bytes whichever writer sent a commit. So a commit of an unknown writer may be a resend in one run and new in another,
and the recovered cluster sees no difference. A resend may come for a day. To be safe, the cluster would have to answer `unknown_outcome` to every commit with a writer for that whole day.
That would defeat the recovery, so it was not built.

Nor can the second case be closed. The leader answers a refusal before any replica has heard of it, so the voters may be lost in between, whatever blocks carry. The replica's files are then those of a run in which the commit was never sent.

Both cases are closed for a commit that [names the cluster of its first attempt](../late-attempts.md#after-a-recovery), as the clients' do. The field can't be made mandatory without breaking raw callers,
and a new client can't know that a key is a repeat unless it is told. `testing/known-issues/recovery/resend-that-names-no-cluster.js` shows what is left.

## Test
`RecoveredWritersTest` and `ReplicaWritersTest`.

## Cost
A block grows by four bytes, and by a name and nine bytes for each run of commits by one writer. A replica holds the writer names that a voter does, and updates one for each such run. Speed was not measured.
