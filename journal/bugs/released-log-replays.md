# Nothing noticed a replay that decided a commit otherwise

## Who found it
The designer of this round's fixes, a model, by changing one rule on purpose.

## How it showed
After a full stop, an acknowledged commit was gone and its revision came again. In a rolling upgrade the first new voter set its data aside
42 times, and then two new voters outvoted the right one.

## Cause
A voter decides its logged commits again at each start, and kept no record of how they had come out. A voter that was outvoted tried again
for ever.

## Fix
Feature levels keep the rules of old entries. This is the net under them.
- `Witness` stores the term, index, revision and digest of the last entry before its answer goes out. A replay that reaches that entry
  compares, and halts if it differs. No checkpoint is written before that. `recover` checks too.
- A record is compared only with an entry of the same term and index, and gives way to any later one. So an old disk, a copied checkpoint, a
  folder copied while it ran and an entry that was set aside raise no alarm.
- `Strikes` stops a voter that has set its data aside twice, with less than an hour of being ready in between. Forgiving it as soon as it
  was ready would not do, since a voter with other rules is ready after each fresh checkpoint.
- The witness doesn't name the release, because only the command knows its version.
Folders of 0.3.0 have no witness, so only the other voters check the first upgrade.

## Test
`ReplayTest`, and `DifferingNodeTest.aVoterThatIsOutvotedTwiceRunningStaysStopped`.

## Cost
A new file, `raft/witness`, of format 1, and a store of 48 bytes to mapped memory for each entry. Speed was not measured. A voter whose
graph went wrong just before it was killed now halts, and needs an empty folder.
