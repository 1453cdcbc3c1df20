# Checkpoints and changes of voters

**Problem.** The model of [the restart rules](restart-rules.md) left out checkpoints and changes of membership, and version 0.2.0
lost acknowledged commits in both, with only a minority of its disks at fault. Each fault was reproduced on real processes.

| Fault | Cause | Rule now |
| --- | --- | --- |
| An emptied voter elected one that had missed an import | its checkpoint lifted the floor once on disk, but JRaft voted by the empty log until the graph had loaded | no vote for a candidate below the checkpoint or the applied entry, and no candidacy during a load |
| Two old disks of five led alone | their logs named two voters, so they asked only each other | ask the listed voters too, where a minority of them could be the log's majority |
| A removed leader confirmed stale reads | with one voter left, JRaft's read index asks nobody | a leader hands over, and its successor removes it |
| Two whole voters of three elected nobody | JRaft ignores a pre-vote from a voter that its log doesn't name | pre-votes are judged by the log alone |
| Nothing committed after a restart | a follower stopped at 96 MiB that it could not apply, and the leader could commit nothing until it had all | flushed entries leave JRaft's memory when none may be applied |

## Whom to ask when the lists differ

| Rule | Result |
| --- | --- |
| The longest log's voters | Spin loses a commit, going from two voters to five |
| Those, and a majority of `--voters` | Spin loses a commit, going from three to five: two old disks and one voter that missed the change are that majority. It took 8.9M states |
| Those, and all of `--voters` | one dead voter left on a list would stop every restart of the cluster |
| **All of `--voters`, only if a minority of them could be a quorum of the log's** | no fault in 13M states, from three to five; a list that is one change behind stops nothing |

The model counts a removed voter's disk in the minority. The code goes further, and discounts one that was removed and emptied.
None of these rules helps voters that go back with their old lists too.

## Two holes that nobody had hit

We found these by reasoning about the pre-vote rule, wrote the fix, and then had Spin confirm both the holes and the fix.

- **A newcomer that no other log names.** The leader sends the joint entry to the newcomer alone, votes for it, and loses its disk.
  It asks the old voters only, so it learns nothing of that term and votes again: two leaders in one term. JRaft's refusal of
  strangers' pre-votes had hidden this.
- **A leaver that the longest log no longer names.** The same trace, with a voter that holds the joint entry while another holds the final one.

Forbidding both to stand leaves elections with no winner, when theirs is the longest log. Asking for each vote twice protects the
term, but not the entries that such a leader then counts. JRaft's learners would name a newcomer beforehand, but neither our log's
format nor 0.2.0's voters know them. So the leader sends a joining or leaving voter an entry only after a majority of the rest has it
(`ChangeGate`). A newcomer is then always named, and a leaver never has the longest log, so it need not stand. The cost is one more
round trip for commits that need that voter, while the change lasts.

## The long backlog

JRaft has one limit for entries not flushed and entries not applied. Without the limit, a follower would hold the whole log in memory.
A commit index stored on disk would let it apply early, but not on folders written before. We clear JRaft's memory through reflection,
and only when nothing may be applied, so that a slow follower still holds the leader back. With 130 MB of log after the checkpoint,
commits resumed 5.7 s after the restart, in one run. They used never to.

We thought that reading that code had turned up a second stall, on a log that names one voter, and fixed it. Its test passed without
the fix too: JRaft has two indexes called committed, and we had read the wrong one. Both are gone.

## When a newcomer gets its vote

JRaft's margin is 1,000 entries, which an empty node meets in a restored cluster. A margin of a few entries would never be met by a
distant node under load. It is now what the log gained in the last 200 ms, and never reaches back past the checkpoint. Growing a restored
voter of 6M vertices to two, the slowest commit took 60 ms, and 96 ms with 1,200 earlier entries. It had taken 2,415 ms.

## A list that lacks its own node

Its folder can't say whether it votes: a voter that was removed while down, and comes back as a replica, has the same files.
So it starts as a replica, and starts again as a voter if the leader's list names it.
