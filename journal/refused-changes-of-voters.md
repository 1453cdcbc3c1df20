# Which changes of the voters are refused

**Problem.** Release 0.7.0 knew of four ways to lose an acknowledged commit, and all came from a cluster that had one voter, or once had.
The worst had no fix: a first voter that is put back to when it was alone, behind a partition, can't tell that from a restart. Epochs, a
wait before leading and setting files aside had each narrowed it. [The rule for old disks](changing-voters.md) also rested on `--voters`
being right, and a machine's snapshot brings the old list back with the old disk.

So we asked which histories of membership are safe when a minority goes back with disk and list, and refuse the rest.

## The model

`testing/spec/changes.pml` came before the code. A restarted voter must hear from every voter that the longest log names. An old membership can
therefore lead only if none of its voters shows a later entry. The model keeps one freely chosen moment in place of the whole history, and sorts
its nodes. That lets it search any number of changes among eight nodes, in 92,210 states and under a second.

| Rule | Result |
| --- | --- |
| Refuse only growth from one and shrinking to one | two voters grow to five, and are then a minority |
| Also stop at twice the number of founders | three shrink to two, and then grow to five |
| Stop at twice the fewest ever | three grow to five while one of them is down. It and two old disks are all the voters of their time |
| **That, and all voters caught up whenever the minority gains one** | no fault |

We had first thought of a quorum of the old membership, by which three could never grow to five. But a quorum is not enough to restart, so it takes only
the last check to make that growth safe. Two voters need no such check, since both must store the change anyway.

## Options that we did not build

| Option | Why not |
| --- | --- |
| Allow only three to six voters, which needs no history | it refuses to remove a dead voter of three before adding its successor, which is safe, and which the upgrade steps ask for |
| Never grow to five in place | five voters could not remove a dead one first, either |
| Keep the fewest in a file, and pass it on in each voter's status | every emptied disk must learn it again before it may lead, as with the epoch, which took several bugs to get right |
| Keep it in the graph | it needs a feature level, for something that no commit reads |

The limit is a function of the log's entries that name voters, and a checkpoint's label carries it for those that are gone. The label is a protobuf
message, so earlier releases pass over the new field. A newcomer or an emptied voter gets it with the checkpoint, and nothing else has to be sent.

We meant to count in JRaft's `onConfigurationCommitted`. It is called only for the joint entry of a change, against its own comment, so it never
sees the founders.

## What it costs

- Three voters that have been two can't grow to five. A backup and a restore get there.
- With two of five dead, remove both before adding, or add first.
- A cluster that an earlier release took past the limit gets the limit of its present size, or it could not replace a voter that it had removed.
  That release's checkpoints don't say how small it has been, so its hole stays, as a known issue. The epochs stay for it too.

An only voter's barrier for its first newcomer is gone, and so are the retries of that first addition.
