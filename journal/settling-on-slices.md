# Settling on slices

## The problem

One thread at a time settles a leader's commits, and [took 18 µs for each](cypher-at-the-full-rate.md) in a control room. Half of that went into an overlay of all pending changes.
Only one commit in a hundred ran on it. It was kept because its trail vouched for the workers' premises, and for guards on a few busy counters.
A long statement that conflicted also ran again on that thread, while everyone waited.

## The design

- **Fates come without data.** A statement's changes apply unless it is refused or late, so the trail needs no overlay. Only a plain commit that can fail is tried out.
- **A slice** is the pending changes that write some keys, and those that they depend on: earlier values for an addition, and both ends for a link.
  A second run gets a snapshot with the slice of what the first one read. It stands if the keys that it reads itself need no further change.
- **Premises are changes, not commits.** A worker's run stands if its slice equals the true one. So an earlier commit may come out otherwise, as long as it does the same to those keys.
- **`WriteLog`** finds the writers of a key, in a ring from which nothing is removed. It replaces both the settler's hash tables and the forecast's.
- **The overlay stays for long chains**, for phantoms and for plain guards. A queue's head would take one run on a slice for each pending commit that has taken from it.
  Once slices have cost more than the overlay would have, that takes over for 4,096 commits.
- **A long statement that conflicts claims what it read**, and runs aside again. A commit that would write any of it waits with its lane, and all others pass.
  After four runs it runs in place, so it can't starve. Those writers must wait under any design that doesn't update the statement's result by their changes.

The log's format and its check are unchanged. Point 4 of [the argument](deciding-on-the-leader.md#why-it-is-right) now reads: the run saw every change since its snapshot that writes what it read,
and every change that decides what those do. Its trail says that just those commits applied.

`RacingLeadersTest` fails when we leave out what a change depends on, the trail of a slice or of a guard, or the check that the trail reaches back far enough.
On its new paths it found [a wrong answer of 0.8.0](bugs/walk-misses-a-vertex-that-its-commit-moved.md).

## Measured

One process ran a sequencer with four workers and a log that only waits, with 2,000 commits in flight. It had six cores of a busy host, and each figure is one run.
Settling is in µs of a profile's samples for each commit.

| Workload at full size | 0.8.0 | Slices alone | With compiled statements too |
| --- | ---: | ---: | ---: |
| a control room | 12.4 | 6.3 | 5.3, 7.6 |
| a job board | 6.3 | | 2.3 |
| shared folders | 4.0 | | 1.4 |

We wanted 3 for the control room. Over half of what is left is cache misses on its 93 read keys and its written ones. Applying takes 12 µs, so that is now the narrower place.

| Commits a second at the peak, in thousands | 0.8.0 | First version | Now |
| --- | ---: | ---: | ---: |
| 5% read and write one counter | 232 | 228 | |
| 25% do | 167 | | 188 |
| all do | 106, 100 | 11 | 84 |
| 5% take the head of one queue | 222 | 204 | |
| all do | 57 to 98 | 38 | 75 |

So one chain through all commits is about a fifth slower than it was. The first version listed a whole chain for each commit before it gave up.

Eight lanes sent 10,000 short commits a second. Five statements a second summed 20,000 vertices, which one of those lanes wrote. All of them got through.
The other lanes' p99 was 2.4 ms without them. With them it was 9.9 in 0.8.0, and is 4.0.

Three voters and a replica then ran at their peak on a quiet machine, with names, TLS and at most two consoles. The builds took turns. `e0eb2aba` also has compiled statements and other work.

| | Build | Commits/s | Cores |
| --- | --- | --- | --- |
| the control room | 0.8.0 | 48,857, 53,010, 50,482 | 15.4, 14.2, 14.3 |
| | `e0eb2aba` | 61,340, 61,053, 54,584 | 13.4, 13.4, 12.2 |
| bookings | 0.8.0 | 94,112, 95,258, 93,073 | 13.5, 13.4, 13.0 |
| | `e0eb2aba` | 103,295, 105,230, 102,046 | 12.6, 11.9, 11.8 |

At like rates on a busy host, the leader's apply thread took over 0.8 of a core in both.

## What failed, or was left

- The forecast at first kept the changes of its last 32,768 commits. They all outlived a young collection, and large ones could have filled a heap.
- Workers' second runs are still a fifth to a quarter of deciding. A first run that took in pending changes as it met their keys would save most of that. It was not built.
- Many written keys are of kinds that a control room never reads. Leaving them out until one is read might save a microsecond. It was not built.
- Direct writes to the log would not shorten an acknowledgement. A flush of 8 KiB took 288 µs at the median, against 302 through the page cache. [Its way](commit-way.md) is unchanged.
- A named commit no longer hashes its token's claims anew or copies its maps to sort them. Those took about a tenth of a writer's socket thread. We did not time the change by itself.
