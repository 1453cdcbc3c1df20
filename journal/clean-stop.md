# Rejoining after a clean stop

**Problem.** Under [the restart rules](restart-rules.md), one of three voters rejoins only while both others are up. So with one
down, an ordinary rolling restart stopped all commits until that one came back.

A mark on the disk proves nothing, because a copy of the disk has it too. The proof must be somewhere that does not go back with
the disk, and must be good only once: a token in another voter's memory.

## Options

Each was a variant of the Spin model, in which the voter may come back on a copy of its cleanly stopped disk.

| Rule | Result |
| --- | --- |
| Leave it with two voters; either may honour it | fault: the voter rejoins through one, and its copy through the other |
| One named holder, which spends it only by honouring it | fault: the voter rejoins by asking everyone, and its copy by the token |
| The holder spends it on the voter's question too | fault: the voter rejoins by a leader's barrier, and the holder never hears from it |
| And on any barrier, with one holder among five voters | fault: three others commit the barrier without the holder |
| **Named holders that meet every majority, all of which must honour it; each spends it on a question or a barrier** | no fault; `testing/spec/README.md` has the bounds |

That is one holder of three or four voters, and two of five. Two voters gain nothing, since neither commits without the other.

## What building it changed

- **The token says only that its owner has not been admitted since.** The term and the end of the log are written beside it on the
  owner's disk, last of all. So the holder need not know them, and a folder that is only partly restored doesn't match.
- **The file is needed.** We first meant the holder to compare term and log alone. But a deposit that is delayed in the network could then
  arrive after its sender had rejoined. The number is written down only once the holders have answered.
- **A change of voters voids it,** because the holders then no longer meet every majority. Spin finds two leaders in a term without this rule,
  going from four voters to three, and no fault with it in 37M states. That search leaves out admission by rounds.
- **A barrier spends only its asker's token,** [from feature level 4](bugs/barrier-spends-anothers-token.md).
- **The voter asks its holders first.** Its own question, or the barrier that it asks for, would spend the token.

With one of three voters killed, we restarted the other two in turn with `SIGTERM`, twice each, at 500 commits/s. Commits paused
for 2.6 to 3.4 s each time, which is how long the process took to start.

If the holder stops too before the owner is back, the old rules apply. A second holder would not help, as the first row shows.
