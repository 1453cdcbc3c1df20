# Replacing a voter

**Problem.** [The first standby](absent-voters.md#a-standby) did what an operator would do, an addition and a removal. But an operator also corrects every `--voters`, stops the old voter, and is there if a step fails.
With nobody there, a tester, a model, lost commits in three ways on real processes, and stopped the cluster or the standby in four. The models were extended before the code was changed.

## One change in place of two

| Option | Result |
| --- | --- |
| Add and then remove, as before | Between the two, every quorum needs the standby, and a restarted voter needs the dead one |
| The same, with an exclusion among four voters | Three voters would promise each other, and the standby would still be needed for each commit. We did not model it |
| Remove and then add | The cluster has had two voters, and can never grow to five |
| **One joint change** | The two living voters are a quorum before and during it, so the standby may fail at any step. Any later leader that has the entry completes it |

While the change is joint, every quorum needs a majority of the old three. So the two that have excluded the third still need each other, and each may go on vouching.
`restart.pml` with `SWAP` and `EXCLUSION` finds no fault in that. Its bounds are in `testing/spec/README.md`.

JRaft's read index asks only the new voters. The leader and the standby could confirm a read while the two others, which lack the joint entry, elect a leader. We found this by reading, since the model has no reads.
A read that overlaps a replacement is therefore confirmed by a barrier.

## The folder says who votes

| Option | Result |
| --- | --- |
| Be a replica, but copy and save nothing until the feed has named the voters | A replica that is too far behind gets no parent, and so never hears. Voters of earlier releases name nobody in their refusals |
| Start as a voter whenever the folder is a voter's | The folders of a cluster that was restored elsewhere, started as replicas of the new one, would found the old one again. An only voter's would lead alone |
| **Ask the voters first, on the Raft port** | Every release that is served answers. No graph is loaded twice |

The two answers need different proof. To start as a voter gives nothing up, and the restart rules still apply, so the longest log that answers is enough. To become a replica gives up the log,
so it takes a leader that has committed a barrier since it was asked.

A voter that was removed while it was down, and is started as a replica, can't tell two old disks of a larger cluster from its fellows after a full stop. If its list is long enough for that, it waits for all on the list.
Each voter also notes the `--voters` with which it last voted. If it was on that list and is not on the present one, the operator has taken it off, and it waits for each listed voter that the longest log doesn't name.
A node that last voted against its list, or under 0.11.1, still takes its vote. No rule on its folder can refuse that: a promoted standby that was removed while down has the same folder, the same list
and the same answers as one that is awaited after a full stop. That is a known issue, and the manual says what to check before a removal.

If all voters are promoted standbys, none answers after a full stop. A node therefore believes its own log too, but only if it last voted against its list.

A node with an empty folder has no such evidence. It can't be told from a removed voter that was made a replica, so it waits for a leader or a corrected list.

## Replaced voters

Two replaced founders, of which one was emptied, and a third on an old disk look exactly like the first cluster after a power cut that cost one disk. That cluster must go on, so no rule on their folders can stop them.
The only place to act is the second replacement. It now waits for the operator's word on the first, which is the existing `voters remove`. A removed voter that starts as a voter again has always counted as a fault.

`changes.pml` lets a replaced voter return on its own disk or an empty one, as no fault. These are its counterexamples.

| Rule that we tried | Counterexample |
| --- | --- |
| No limit (`REPLACES_AGAIN`) | The tester's scene |
| No limit on growth (`GROWS_BESIDE_REPLACED`) | One of three is replaced, the cluster grows to five, and the two other founders go back |
| At most a minority is replaced (`REPLACES_BESIDE_LAGGARD`) | Of five, one voter misses both replacements. It leads with the two replaced voters and two old disks. So a second replacement needs all the others to have caught up |
| An emptied replaced voter is never a fault (`EMPTIED_AFTER_GROWTH`) | Two grow to three, and a founder is replaced and emptied. It leads with the other founder's disk from when they were two |
| It is a fault only while the cluster is larger than it was | The same, after the cluster has shrunk to two again. What counts is the size at the replacement |

The last two could be closed only by refusing standbys in every cluster that has ever grown. We kept the standbys. In such a cluster the emptied voter counts as the empty disk that it is,
and the manual has the operator stop a voter or correct its list before emptying it.

The list of replaced voters follows from the log, as the limit on growth does. A file on each voter would have been simpler, but a voter that lost it would allow the next replacement.
Neither the field in a checkpoint's label nor the entry for a removal needs a feature level, since earlier releases pass over both. A replacement that an earlier release made or checkpointed is not on the list.

## A lost majority

`restart.pml` had left out the check for a lost majority. With `ANY_EMPTY`, any number of disks may be emptied, and the cluster must wait. `TRUSTS_JOINT` is the old check, and Spin finds the tester's loss in it:
the leader logs the joint entry alone, the two others commit in the next term and are emptied, and the old leader is elected.
