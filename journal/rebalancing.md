# Placing consoles by spare CPU, and moving them

In 0.10.0 a console that was served never moved. After a rolling restart five nodes held 496, 40, 0, 791 and 673, and a new replica got none. Placement went by cores,
so among [a hundred one-core machines](many-small-nodes.md) the slowest set the p99. A follower whose flushes took 850 ms kept its consoles stale again and again, since groups turn stale at 1 s and clients look elsewhere at 1.5.

## Who decides

| Option | Verdict |
| --- | --- |
| each client counts its stale spells, and compares nodes | Not built. It would be written in three languages, and clients that decide alone move as a herd. |
| the leader assigns moves | Not built. It needs a new message and state on the leader, whose work would grow with the nodes. |
| a node above its share gives to the emptiest | Not built. A thousand nodes would all pick one target. And one new node among a thousand leaves each of the others only 0.1% above its share. |
| **every node works out the same flows from the leader's summary, and carries out its own** | Chosen. It adds four bytes to each offer. Clients of 0.10.0 already follow `hints` with `move`. |

A node's weight is its spare cores over about 10 s, without first evaluations and compiling. Below 30% busy all count as idle, so noise moves nobody.
Consoles flow from each node with a surplus to each with a lack, in proportion to both, if either is a fifth off its share. So all flows to one node add up to an eighth of its lack in a second.
They are also capped by its idle time just now, which does include first evaluations. That is what slows the moves of costly groups.

The leader's busy time counts 1.5 times. We first meant to halve its weight, but an idle leader gains nothing by that. With a tenth of the cores or less it takes no consoles.

`RebalancingTest` models a hundred one-core nodes whose speeds differ twofold, with 1,000 consoles each, noisy readings and summaries that are 2 s old. The slowest start with no time left.
After two minutes all are under 88% busy, and under 1% of the consoles move in the next two. **That is a model. The thresholds are judgements, and were not raced against others.**

## Nodes that keep making consoles stale

A node counts the half seconds in which it lagged by 900 ms, or in which one connection in 200 newly turned slow. The count fades over 30 s. Its share starts to fall at four more than the median node's, and is none at eight.
Going by the median keeps an election or a slow leader from moving anyone. A connection that is always slow doesn't count, or it would drive the consoles off each node that it came to.
An empty node can't tell whether its network has healed, so consoles return after about half a minute, and may leave again.

With the follower's flushes at 850 ms, all 21 of its consoles had left within 15 s, and none was stale in the next 30. The rule on slow connections has only a unit test.

## A stopping node

It sent 500 consoles a second, or all within 5 s, whatever the others could take. It now keeps a window of handovers under way, which grows while they take under 0.5 s and shrinks while they take over 1 s.
After 12 s it goes on at the old rate, so that it stops within the usual grace period of 30 s.

We timed this where the only other node needs 9 s of one core for the groups. With a first window of four, the worst console was stale for 8.8 s, and with two for 1.5. Both are single runs on a crowded machine, and the aim is 1 s.

## One run

Three voters, two replicas and 600 JavaScript consoles shared four cores of a crowded machine, under 100 commits a second. No state was wrong. We did not run 0.10.0 beside it.

| Event | Consoles on each node afterwards | Moves | Stale console-seconds | Worst console, s |
| --- | --- | ---: | ---: | ---: |
| a rolling restart | 130, 117, 0, 180, 173 | 990 | 260 | 1.2 |
| 20 s later | 101, 139, 126, 106, 128 | | | |
| the next 25 s | the same | 0 | 0 | 0 |
| two replicas are added, and 30 s pass | 86, 92, 96, 90, 91, 72, 73 | 145 | 9 | 0.2 |

## What we got wrong

- The first version moved consoles between nodes that were all overloaded. A console that has moved is the newest on its node, and so the first to be shed. `CrowdsTest` caught it. No console now moves to a node that is 90% busy, and the newest move first.
- A move still ends with a gap of about 60 ms, since the client hangs up and resumes on a new connection.

## A move needs a clear gain

Among [481 machines](a-thousand-nodes.md), 200 to 300 consoles moved in every second. And on one machine with full cores, [14,185 moved](month-of-failures.md) within 14 s to a node that had come back.

We added drifting speeds to the model: each of 100 nodes has 200 consoles, and its speed wanders by 30% over about a minute. It moved 45 consoles a second, which for 481 nodes is about what we had seen.
Shares follow each change of speed, so some node is always a fifth off. The table has moves a second, and the mean number of consoles on nodes that are over 95% busy.

| A node gives consoles | No drift | 15% | 30% |
| --- | --- | --- | --- |
| whenever it or another is a fifth off its share, as in 0.11.0 | 0.9, 0 | 14, 1 | 45, 291 |
| if it is 70% busy and the other 15 points less, or the other is short by cores too | 1.1, 0 | 10, 0 | 32, 224 |
| the same with 85% and 25 points | 0, 0 | 5, 13 | 22, 411 |
| **that, and a node that was so busy is not filled up for five minutes** | 0, 0 | 3.6, 13 | 15, 475 |
| never | 0, 0 | 0, 203 | 0, 1,300 |

So it now rests among nodes whose speeds only differ. Where they drift, a third of the moves remain, and those take consoles off nodes that have just become full. The price is that a few more consoles meet such a node first. **All of this is a model.**

On the shared machine the cause was another. A node counts the time of other programs for no more than its own, so an empty node on full cores looked mostly idle, and could take about 1,000 consoles a second.
Offers now also carry the use of the cores by all programs, in a byte that was spare, which older nodes pass on as zero. It caps the intake, down to two consoles a second for each core. Consoles that leave a late node are exempt.
No console moves to a node that has itself been late for more than one short stall.
