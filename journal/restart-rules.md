# The restart rules

**Problem.** Raft assumes that a disk never goes back. Operators restore snapshots and replace disks, and a voter can't tell.
Stop C, commit on A and B, stop both, give B an old disk, and start B and C: stock JRaft and Ratis each lost about 70,000
acknowledged commits.

## Options

| Rule | Result |
| --- | --- |
| Rejoin as a learner, then be promoted | needs a leader, so it can't cover a restart of all |
| No votes until it applies an entry made after its start | closed the case above, but it still acknowledges a deposed leader |
| That, and learn the term from two of two, or three of four | a random search broke it in four ways: two leaders in a term, two kinds of lost commit, and a deadlock |
| **Silent until a barrier commits without it, or it has heard everyone twice** | no fault in any exhaustive search; `testing/spec/README.md` has the bounds |

The price is that one of three voters rejoins only while both others are up. We took it: the cheaper rules lose data.
A voter that [stopped cleanly](clean-stop.md) is now spared that, and the model has since gained
[checkpoints and changes of voters](changing-voters.md).

## What building and checking it changed

- **No starting again.** The first design silenced a voter once more if another restarted before it had reached its floor. It
  is enough to go on asking, and take any lower floor. So JRaft is started once, and never stopped.
- **The barrier needs no nonce.** The leader logs it after the request arrives, which is all that the nonce proved.
- **Damage is an old disk.** A voter drops what it can't read and follows the same rules. It drops nothing until it has been
  admitted, so a cluster that must stay down keeps every byte for `abreast recover`.
- **Whom to ask** comes from the longest log heard, not from the voter's own disk, which may name voters long removed.

## The model

A model with channels would not have fitted. Ours keeps each term's log for ever and lets any part arrive at any time, counts
votes and acknowledgements after their sender has forgotten them, and sorts the voters after each step.

Spin found no fault in the rules. It did find a lost commit in our first model, in which a deposed leader could forget its unflushed
entries without restarting. JRaft keeps them, but the trace shows that a voter must flush before it answers whether it leads
or not, as the code does.

Five voters with two of them starting at once fitted in memory only with two restarts in all. With three restarts the search
passed 96M states and was stopped, with no fault found.

## The code against the model

Each step of the model was traced to the code that takes it.

| The model | The code |
| --- | --- |
| a silent voter takes no step of Raft | JRaft is not started until `Admission` ends |
| `answer` flushes first | `RaftNode.flushedStatus` |
| a restart between the rounds spoils them | `RestartRules.judge` compares nonces |
| `admit` counts the term as voted in | `RaftNode.takePart` stores a vote for itself |
| `BACKS` | `Exchange` for votes asked and given, `Stores` for its own |
| `barrier` starts the round afresh | **it did not** |

So answers from before a barrier could lower the floor that it had set. We found no way to lose a commit by that, but no search
had covered it, and the code now drops such a round. `AdmissionTest.aRoundThatABarrierOvertakesDoesNotLowerTheFloor` shows it.

## What the real code showed

150 rounds of random restarts on old and empty disks stopped the cluster once, claiming a lost majority. A voter reported itself
caught up as much as 100 ms before its disk said so, and the test emptied the next voter in that time. It now reports only
afterwards, and 150 rounds pass at three voters and at five.

## The exact rules in 0.11.0

"Every other voter" means those that the longest log names. An old log may be from when the cluster was smaller, so a voter also
waits for those in its `--voters` whenever a minority of them would be a majority of the log's. Its list may be old too. But
the voters change only in such ways that one of those it asks knows better. For this, a removed voter
that is started as a voter again counts towards the minority.

Release 0.7.0 and earlier ones could grow a cluster from one voter. An only voter raises its term with nobody's vote, so its log can't be compared with another. The others therefore don't count its log as
the longest if they have a later `epoch`. A commit that it makes lets no other voter in, and it votes for nobody.
A leader also serves no follower that it has not known as a voter, takes no epoch from it, and can't make it set its data aside.

A folder that `recover` or `restore --data` has made takes the `--voters` of its first start. If it starts alone, its cluster has another id than if it starts as one of several. So a copy from before that start can't lead alone under the id of several voters.
Each copy that starts alone gets an id of its own.
