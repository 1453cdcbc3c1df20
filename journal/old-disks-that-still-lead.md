# Old disks that still lead

Three losses through old disks have been fixed or narrowed: [a last copy that a replica deleted](bugs/vouched-folder-was-the-last-copy.md), [a guessed epoch](bugs/guessed-epoch-sets-data-aside.md)
and [an early folder that led alone](bugs/old-lone-voter-leads-alone.md). So has [the id that copies of a founded folder shared](bugs/copies-of-a-founded-folder-share-an-id.md). This is what is left.

## A minority from before a growth by 0.7.0

Take two runs. In the first, a cluster of 0.7.0 is stopped, and started on this release. In the second it grows, and its first voters are later put back, with their options,
and started on this release while no packet passes. They read the same bytes and hear the same messages in both. So they either lead in both, or wait in both.

One or two voters now wait for the operator, unless the start looks like an ordinary upgrade. These still lead:

| Case | Why |
| --- | --- |
| A copy of a cleanly stopped voter, put back with no reboot | It is byte for byte an upgrade in place, which must work unasked |
| A snapshot of a running voter that has applied no new entry since its start, put back with no reboot | A tester of disks, a model, showed this. We compared every file of such a voter of 0.7.0 before and after a clean stop, and none differed. So it is the case above |
| A folder of release 0.1.0 or 0.2.0 | Those leave no sign of a clean stop. At first they always asked, and a tester found that this stopped an ordinary upgrade |
| Three voters of a cluster that grew to seven | They are a cluster of three that is upgraded after a crash, which must work unasked too |
| A machine that comes back with its old program, or the other of its pair | That program asks nothing. A new secret shuts it out, but the secret is the operator's file, so the manual gives that step |

We tried to tell a copy of `raft/applied` by its times. Both `cp` and Node's `cpSync` gave a file that was changed a few milliseconds after its birth, so only a guessed threshold would separate them.
A new cluster id at the upgrade was not built. Old disks would still take the commits of a client that names no cluster, and every client that names it would fail.

## A copy from before `grow`

It is the very folder that a cluster which never grew would have, so the same two runs apply.

We built a trial, in which an only voter records the inode and the birth time of its `lock`, and refuses to start if they have changed.

| Scene | What the trial did |
| --- | --- |
| The copy takes the grown folder's place | It refused, which is right |
| The copy is written over that folder, so the inodes stay, as with a snapshot of the disk | It led, and acknowledged a commit that the grown cluster lacks |
| The cluster never grew, and its folder is replaced by a current copy, as in a move to another disk | It refused, which is wrong |

So it misses snapshots, and stops ordinary work that every release has allowed. It was dropped.
