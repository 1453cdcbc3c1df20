# The changed edges of a hub

A view that starts from a few of a hub's edges takes them from a copy with sorted columns. The copy is never updated, so each view also read **every edge that had changed since**, up to an eighth of the hub.
Without churn that never showed, since groups opened on a quiet graph. With churn at 20M edges, checking that those edges exist took 18% of the arena's slow lane, and 6 to 12% of the help desk's. Reading their values came on top.

| Option | Verdict |
| --- | --- |
| Drop the copy once askers have read as much as it cost | Not built. For a hub of 100,000 edges with 1,000 changes and 20 askers a second, we worked out 2,000 to 7,000 reads for each asker |
| A second, small copy of the changed edges | Not built. It would be made again and again, and its askers would still read what has changed since |
| **Keep what an asker reads of a changed edge, until a change touches it** | Built |

Each change is now read once for each measure that anybody asks about. An asker scans those readings in arrays, and takes the edges in its region, the best first.
A reading holds from the edge's last change on. An asker at an earlier revision takes the edge unseen, as all did before.

We replayed the arena's 20M edges on one thread, with 30,000 commits, 50 new consoles and 100 modifies a second, for 18 s. Both builds ran side by side, once, with only the first compiler.

| Samples | Before | After |
| --- | ---: | ---: |
| Opening and changing groups | 11,143 | 8,895 |
| going through selections | 1,614 | 589 |
| selecting changed edges | 33 | 165 |
| reading values for ranks | 1,674 | 1,213 |

In the last 8 s a new console took 12.6 ms in place of 21.1. But upkeep, which this hardly touches, also fell to 0.78, so take the gain as a fifth to a quarter.
The gain grows with a copy's age. After 7 s the arena showed none, and the help desk 3%, which is within the noise. Copies live for up to a minute, and no replay of ours ran that long.

## What is left

- Making copies was a fifth to two fifths of evaluating in those short replays. On the help desk, 42% of that is one pass that finds who has each rare property.
- The arena's `watchlist` reads every offer of four goods in a market, at 20,000 steps for a view. Only a part for each market and good would spare that.

## The help desk, in profiles

On real nodes at 20M edges with churn, checking and selecting changed edges took 14% of the help desk's slow lane before, and 8% after. The second profile was of one voter and not of four nodes, and had other changes too, so this is weak evidence.
