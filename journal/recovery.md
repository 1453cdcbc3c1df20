# Choosing the folder that a recovery goes on from

## The problem

Up to 0.7.0, `recover` saw one folder, and the manual had the operator compare terms, epochs and printed commits in three steps. Five
entries in `bugs/` are wrong choices by those steps, and each fix added a rule. Two losses were still known. The step for epochs
left out a replica with 310 commits for one with 10, whose disk had failed. And whoever skipped that step got the folder of a voter that had led alone.

## The design

The command reads every folder, and those kept inside it, into a `History`: the digest at each block from its checkpoint on, and how far
it is confirmed. A summary is that record as JSON. A folder is chosen only if it is proved to hold all that each other one may have acknowledged.
Nothing is ranked, so no term or epoch can outweigh a commit. `Coverage` has three kinds of proof.

1. **A digest in common.** Two histories are equal up to it. This carries through a third folder.
2. **One majority.** Two folders of one cluster with the same even epoch have confirmed one line of commits, so a checkpoint holds all that
   the other confirmed before it. Without this rule, any replica that had been down for a checkpoint would cause a refusal.
   A node stores an epoch once its digest has agreed with the leader's. A newcomer to the voters stores it sooner, so a replica's history doesn't
   count if the folder also has a voter's files, unless a leader has vouched for it. Nor does a log that names one voter.
3. **A disproved tail.** Within one majority, a log that lacks a confirmed commit has nothing else that committed.

Otherwise it refuses, and `--choose` picks a side. That option can't pick a folder of which another has everything and more.

The second proof [was an assumption](bugs/recover-drops-a-fork-in-silence.md). Since 0.9.1, digests that outlast checkpoints take its place, and the epoch matters only for the third.

## Options

| Option | Verdict |
| --- | --- |
| Automate the manual's steps | It keeps their loss: they drop a folder that can't be compared |
| Order by term, as an election does | Not used. With five voters, an entry of an older term can commit after a rival of a newer one was logged (figure 8 of the Raft paper). If two unconfirmed tails differ, the survivors can't tell, so that is a fork |
| Log a branch id at each lone start, and carry its ancestry | It would settle most cases of "can't be compared" in a cluster of one. It needs new formats, and does nothing for existing folders. Not built |
| Keep every digest past checkpoints | 16 bytes a block, so 2 GB a day at 1,500 blocks a second. A sample of them proves a fork but no prefix |
| Compare by the voter's `pauses` | They prove some forks, and never a prefix, so a refusal would stay a refusal |
| Refuse a single folder | A single folder is often all that is left. The command says that it compared nothing |

## A wrong guess

I expected that seeing both folders would settle the case of 310 commits against 10. It does not: the good replica's checkpoint was past
revision 10, and the failed one had the later epoch. The same files would result if the cluster had grown at revision 5, and the longer
replica had followed an old lone voter. So 0.7.0's folders get a refusal there, which names both.

A replica already wrote the revision that it had reached to a small file, which still fits on a failing disk. That file now has the
digest too, and the head of the last saved block. The pair says that one head descends from the other, which stays true whatever the replica
follows later. With it the best folder is chosen unaided. Earlier releases read the first field, and ignore the rest.

## Limits

- The command can't know of a folder that it was not given, or that a node ran after its summary was made.
- Two machines whose folders are equal each accept their own. Nodes of the two new clusters refuse each other.
