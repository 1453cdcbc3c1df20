# Commits across sites

With voters 30 ms apart, a commit took a round trip and a half. The leader kept two entries in flight, so a commit waited for a place.
Simply allowing more would shrink the batches of a nearby cluster, whose cost follows its entries. So `f19ded9` allows eight, but those
past the second are 4 ms apart, and only while under 2 MiB is in flight. A cluster that commits within 4 ms never uses them. The
price is that a follower which catches up may have eight large entries on their way to it, in place of four.

The load was that in [the figures for sizing](rules-behind-the-manual.md#figures-that-sizing-no-longer-gives), at 10,000 commits/s. The leader's site differed between runs, so the
figures are `ack_ms` p50 less the round trips between the bench, its node and the leader.

| entries in flight | a commit, ms | peak commits/s |
| --- | --- | --- |
| 2, in one run with the leader at the bench's site | 45, 48, 52 | 76,000 |
| 8, in two runs with the leader elsewhere | 36, 36, 37, 37, 38, 40 | 101,000 and 75,000 |

The bench kept at most 16,384 commits waiting, which may be what bounds those peaks.
