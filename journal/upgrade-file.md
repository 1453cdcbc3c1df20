# The upgrade file

From 0.10.0 a console's definition needs a policy for each label and type, or the mark `"sees": "all"`. Release 0.9.3 can't store that mark, and the upgrade has to be rolling, in one release.
Every released cluster that we keep as a fixture, from 0.7.0 on, has definitions that the new rule forbids.

## Where the marks live until the level rises

| Option | Why not |
| --- | --- |
| A release in between, which stores marks and enforces nothing | two upgrades, and backups of older releases would still need something else |
| A node option that trusts every stored definition | it would stay in the options for good, and keep every leak |
| Treat all that was stored below level 11 as marked | the same, with nobody having looked. A mark also lifts stored policies |
| **A reviewed file, which each node lays over the stored definitions** | chosen |

The overlay sits behind `Graph.definitions()`, so reads, groups and writes needed no change. The log, checkpoints and digests never see it.
`define` checks against the stored definitions. Checking against the overlay would let in a query that relies on a policy which the old nodes lack.

## When the file stops applying

The first idea was to bind each mark to its text, and to do nothing else. That fails for a file that stays in a node's options: an admin adds a policy and removes the mark,
the definition then equals the reviewed text again, and the next restart marks it. A policy that the admin removed would come back too.
"Only below level 11" fails as well, since the marks would vanish between the rise and the commit, and a leader may die in between.

So the graph records whether its names have ever been stored at level 11, in a register of one byte. The file applies until then, and never afterwards. Its own commit sets that register, and
names the revision of the definitions that it was made from, so of all nodes' attempts one applies. An overlaid name counts as changed when the overlay ends, which moves
consoles off a mark that only their own node's file had. The first build gave every name the commit's revision instead. `ReleasedClusterTest` showed that a retry then lost its guard's `message`.

Any first `define` at level 11 ends the file's effect, so a node with a file commits it before an admin's change. A node with none can't, and the definitions are then forbidden until they are defined again.
A flag for each name would narrow that, but could not tell a policy that was never added from one that was removed.

A mark is also bound to the policies. If an admin adds one through an old node, the old nodes filter by it, and the mark would lift it on the new ones.

## What is proposed

A mark lifts every policy. The fixtures from 0.8.0 on have a query that relies on the policy for shifts and also names trucks, which have none. Marking it would show other people's shifts,
and `true` would open trucks to consoles' own queries. Such a definition stays forbidden, with a note, until the admin adds the policy.

A policy is proposed only if every use of the label has the same equality, and some definition that stays unmarked needs it. None is proposed if it would filter an unmarked pattern with no label,
or make a guard need a mark. Two effects can't be ruled out from the text, so the notes state them: consoles' own queries can read the label, and a vertex with two labels is hidden by either.

## The check at a node's start

A folder's definitions are usually in its log, and only a replay tells which of them applied, since a refused `define` is logged too. `recover`'s reader locks the folder and makes files in it, so the check has a reader of its own.
It reads the start of the checkpoint, and searches the log only below level 11. It loads the graph only for a node with no file, if that search finds a `define` or the checkpoint has a definition that could be affected. Such a start loads the graph twice.

A pattern with no label is not forbidden, but no longer sees labels that have no policy. That would change answers in silence, so the check also refuses if the graph has such a label.
It does that only below level 11. At first it did so at any level, and a label that was added months later would have kept a node from restarting.
If the folder can't be read, the node starts, since it has its own ways with damage and forbids uncovered definitions in any case.
