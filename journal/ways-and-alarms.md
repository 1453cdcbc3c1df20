# Two causes of hot commits that took seconds

All runs are single ones, of one voter on six cores with 20M edges, 10,000 consoles and 30,000 commits a second. The rest of the machine had a load
of 50 to 120, and the same threads took up to 40% more CPU in one run than in another. No run had a violation. **No hot commit here met the 75 ms that we want.**

## Searching for the ways to a hub

A school changes the weight of five assignments, and the last console had it after 1.2 s. A [chain](chains.md) knew the way to a hub only if it had just one.
A tutor's view has several, so it walked all its submissions once for each assignment, or listed all the edges of the hub.

| Option | Verdict |
| --- | --- |
| One walk for all the hubs of an advance | not built. It does nothing for a commit that changes one hub |
| A mask of the sources that lead to each hub | not built. By an estimate, it would spare only half of the walk for a popular hub |
| **Keep the ways to each hub that has two or more, up to 4,096 for one link** | built. Beyond that, the view searches as before |

A way that goes and comes back at once, as on each change of a price, now touches no table. That was not measured apart.

| | Before | After |
| --- | ---: | ---: |
| the school's hot commit, ms | 1,226 | 212 |
| its `fresh_ms` p99 | 153 | 43 |
| its CPU in those searches, ms | 1,420 | 10 |
| the portfolios' hot commit, ms | 250 | 297 |
| the CPU of the threads that ran it, ms | 620 | 360 |

The portfolios' second run was the noisier, with a median acknowledgement of 10 ms against 2. At 1M edges, where hubs are small, hot commits gained nothing.

The price is memory. At 1M edges, views grew from 113 MiB to 115 in the school, from 84 to 87 in the control room, from 44 to 51 in retail, and from 251 to 298 in the portfolios.
A sum over a few hubs can nearly double.

## Alarms that waited for each other

A service catalogue's hot commits took 3 s, though a profile showed almost no work for them. Most seconds had a push that was over half a second late.
We first blamed the searches above, and then threads of low priority. It was rows that left a time window.

All alarms rang together, once a second. By then the group was known to be unchanged only at its last cut, so its `first` went back to there.
A push that spans a hot commit counts for it, from that `first`.

A more exact `first` would still have left the wait of a second. So an alarm that was set at least a second ahead now rings in the batch in which it falls due,
and each group keeps its own second of quiet. Views that tick all the time still ring together, or every batch would visit all their groups.

| The catalogue, ms | Before | After |
| --- | ---: | ---: |
| its two hot commits | 3,004 and 3,133 | 49 and 358 |
| the latest other push | 2,228 | 243 |
| `fresh_ms` p99 | 21 | 69 |

The worse p99 comes from the one second of the slower hot commit, and we did not find out why that took so long. In every other second, no push took over 28 ms.
The portfolios' latest push fell from 2.7 s to 244 ms. A group with two thresholds in one second still waits for the second one.

## What is left

The help desk's p99 was 58 in one run and 24 in the next, without either change. Its grids take 13% of the node, mostly for reading properties and asking sieves.
The documents' hot commit is 0.4 s of ordinary advances. Neither was changed.
