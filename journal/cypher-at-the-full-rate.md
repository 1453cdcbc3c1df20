# Cypher commits at the full rate

## The problem

With [the leader deciding](deciding-on-the-leader.md), a control room of 20M edges and 40,000 consoles got 14,000 to 20,000 of its 30,000 Cypher commits a second.
We suspected the one thread that settles. But it took 0.26 cores, and all deciders together 1.14. The limit moved three times.

## What limited it

These are single runs of three voters and a replica, on a host that other work kept busy. So trust the counts and the profiles more than the rates.

| Build | Commits/s | Run again by the settling thread | What the profile showed |
| --- | ---: | ---: | --- |
| before | 14,205 | 27,661 | nothing full. A lone voter refused 117,000 commits as `overloaded` |
| 1. back pressure, warm-up, guards apart | 20,064 | 45,238, or 12% | 5,500 refusals, and still nothing full |
| 2. no waiting while settling, a longer line, more heap | 26,275 | 109,732, or 23% | settling takes 83% of the time, and 71% of that is second runs |
| 3. counters, a deeper forecast | 14,156 | 5,920, or 3% | A whole test suite ran beside it, and the nodes got half their usual cores. Second runs are 16% of settling |
| the same again, with later changes elsewhere | 29,033 | 12,566, or 2% | No profile. The host's load average was 85 on 32 cores. Acknowledgements were 3.5 s behind, with 25,000 refusals |

Each row holds several changes, which we did not time one by one.

**A burst became an overload.** Four writers may each have 8,192 commits open, which is more than the 400 ms that the leader let commits wait. A refusal then wastes all that the
writer has sent behind it. A connection now opens only 2,048 commits with queries, since the leader works on no more, and they may wait 700 ms. The warm-up now goes through a real sequencer.

**The settling thread waited.** It woke workers and proposed entries while it had its turn, and lost its core to those that it woke. A profile by wall time showed 46% of that path blocked
on the batcher's lock, which no CPU profile shows. Now a thread gives up its turn first, and only one at a time tells the batcher. The leader's collector also took two cores
for about 50 KB of garbage a commit, so a busy leader gets 1.5 GiB more room.

**Chains never healed.** Workers run a commit on what they expect of the earlier ones. When one link of a busy counter's chain is run again, all later ones in line have built on the wrong value.
So a longer line made it worse. Three changes shorten the chains.

- `SET v.n = v.n + x` is logged as a plain addition, if the property is a number of at most 2<sup>61</sup> and `x` at most 2<sup>32</sup>. It then reads only a key that says "still such a number",
  which assignments and large additions write. A statement that also reads the value depends on it as before.
- If only a guard's keys were written, the settling thread checks that guard alone on the overlay, and the decision takes the overlay's trail. That is left out when an index was asked,
  since a statement may reuse what its guard got from one.
- The forecast keeps eight writers of a key, and not two. A second run that comes to the same changes keeps its premise.

[Quiet runs](#on-a-quiet-machine) follow. One voter with one console ran on six cores of the overloaded host, and used about 4.5:

| Load | Commits/s | Run again by the settling thread |
| --- | ---: | ---: |
| the control room, with 2,000 in flight | 31,358 | 1.8% |
| the same, offered 30,000, where 5% add to one counter, half of the guarded commits check it, and events read the clock | 26,837 | 12% |

## On a quiet machine

With names and TLS, the nodes use 21 of their 24 cores and take about 31,000 commits a second. **That leaves too little slack to work off the backlog of the first seconds**, when the leader took only
11,000 to 24,000 a second in a run on the busy host. So the p99 is mostly that backlog. Two changes were raced, at `SECURE=1 WARMUP=12 MEASURE=20`. The cells give each run's `fresh` p99 in ms, in turn.

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| one thread that only settles (`75cfb7bc`) | 4,280, 1,357, 371 | 2,339, 1,068, 1,553 | no gain, and taken out |
| the engine's threads at nice 5 (`a1ae2904`) | 9,511, 2,255, 1,857 | 2,722, 1,645, 851 | not shown, and taken out |

The host took 12 and 50 s of CPU from the two first runs. The second change won each pair, but it always ran second while the host grew quieter, and the engine's cores did not fall. It is worth a race in the other order.

A probe on the busy host showed the line always full, and a thread settling for 70 to 85% of the time. Half of that is the overlay, and nearly all of it cache misses. We guessed that they came from the job's moving
between cores. A thread of its own still took 18 µs a commit, so they are probably the changes themselves, which workers have just made. There it also waited 7.7 s for a core, against 11.4 s of running.
The next things to try are an overlay that takes in only the vertices that a second run asks for, an evaluator with less garbage, and a warm-up with statements of more forms.

## Long statements

A long statement that read the clock or conflicted was held back by the debt of its own first run, at every attempt. Of 25 that were due in five seconds, 4 and 1 got through.
The second run is now free. One that reads the clock is given a time half as far again ahead as its first run took, and runs again on a worker. The plan's time waits there for up to 10 ms.
Holding the clock still for the whole run would have let late commits pass their deadlines.

One voter took about 2,500 short commits a second, beside five long statements a second of about 10 ms each. All 25 of each kind now got through, in one noisy run.

| The long statements | Others' median, ms | Their p99 |
| --- | ---: | ---: |
| none | 2.3 | 18 |
| read nothing | 2.2 | 9 |
| read the clock | 2.3 | 18 |
| conflict | 3.7 | 36 |

## Wrong guesses, and what is left

[Later work](settling-on-slices.md) took up the overlay and the long statements.

- We took a line of 192 for the limit, and made it 512. That doubled the second runs. It is now 320.
- A long statement that conflicts still runs again while all wait. Holding back only the writers of its keys would help little where a few connections carry all commits.
- A leader with 256 MiB still dies under a flood of 10 MB commits. Letting 16 MiB wait for the log, and not 52, left it dead in two runs of four, so we took that back.
- The evaluator is unchanged, at 80 to 100 µs a commit with its second runs, and its profile is flat. Settling still takes about 19 µs, of which keeping the overlay is 44%.
