# Flow control of commits

## The problem

The leader refused commits only when its own queue held over 2,048 and was 700 ms old. It knew nothing of consoles, so where the live engine was the limit it took everything, and the nodes ended groups.
Where the leader was the limit, it refused in fits, and too little: the rest stood in the sockets. With twice the commits of a small control room, acknowledgements took up to 7 s.

## The design

Each node adds how late its groups are to the request for the leader's revision, which it sends four times a second. That is the backlog of apply, plus the lag that three groups in four stay within.
The leader takes the worst node, or its own queue's wait, and steers a token bucket so that this stays at 300 ms, or the wait at 200. The excess is refused as it arrives.

| Choice | Why |
| --- | --- |
| Refuse, and don't delay | A delayed commit keeps its connection unread, so the excess queues in the socket, where no bound reaches it. |
| A limit only when commits are to blame | Hot commits, crowds and slow nodes all make groups late, and a limit would refuse ordinary writes each time. So the rate must have risen by a fifth, or most nodes must stay late with no more groups than before. |
| The worst node, with a floor | The leader often has the most work and is late alone, so waiting for a majority would leave its consoles stale. The floor and 15 s of patience bound what one slow node can do. |
| The third quartile of groups | The mean follows a few dear groups. One client counts for at most 50 groups, as in `Room`. |
| Modest origins may overdraw the bucket | A plain bucket goes to whoever retries fastest. |
| A node doesn't retry this refusal itself | It did for any `overloaded` of a commit with queries, for up to 5 s. |

The summaries that nodes already send would have needed no new field. But they come twice a second for each hop, and at twice the capacity the lag grows by half a second in each second.

## What a model changed

`FlowControlTest` has one queue, whose lag is heard 250 ms late. These are its figures at 2,000 commits a second, with the first controller's target of 200 ms.

| Scene | Change | Worst lag, ms |
| --- | --- | --- |
| twice the rate, with a capacity of 2,200 | a first cut to a fixed 65%, from 300 ms | 1,080 |
| | the first cut follows the lag's slope | 1,005 |
| | and comes from 250 ms, with the surge seen 150 ms sooner | under 1,000 |
| all nodes slow down to 1,400 | the limit fell only after 2 s of lateness | 665, again and again |
| | it is steered for as long as it refuses | under 400 |

The peak is set by what is let in before the limit, so a quicker controller can't lower it. A sooner limit could, and would refuse shorter bursts.

## Figures

Three voters and a replica shared three cores of a crowded machine. The control room had 2.5M edges, 5,000 consoles and 3,750 commits a second, doubled for 35 of 50 s (`--surge 35`). Each row is one run, in ms.

| Build | Ack p99 | Worst from the ack | Taken/s | Within 1 s | Refused/s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.10.0 | 6,595 | 938 | 5,403 | 3,563 | 972 |
| the first controller | 1,466 | 721 | 4,489 | 4,378 | 1,886 |

Both were back to normal within 5 s. As it is now, 3,000 a second doubled for 45 s was about the rig's capacity: 50 a second were refused, with an ack p99 of 1,032 and a worst console of 893.
The first controller took fewer commits, since long queues make large batches and refusals cost their decoding.

In that rig the commits' own way is the limit. For one where the engine is, a voter and a replica served a video service's 4,000 consoles, of which nine in ten rank busy counters. Its 2,000 commits a second rose fourfold for 60 of 75 s.
Only the last of these builds paces groups.

| Build | Ordinary p99 | Ranking p99 | Worst | Taken/s | Refusal's p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.10.0 | 1,089 | 3,736 | 10,920 | 6,800 | none |
| the first controller | 358 | 482 | 1,506 | 2,455 | 157 |
| with a floor that sinks slowly, a target of 300 ms and a quicker rise | 466 | 642 | 1,919 | 3,684 | 188 |
| as it is now | 429 | 662 | 1,561 | 4,300 | 165 |

Freshness costs throughput there, since an engine that is late merges more. The worst ranking still passed a second, and the nodes refused or ended some groups in every run.
Each of the three had a limit from the cold warm-up already, so these runs don't show a surge's first second.

## Wrong guesses

- **That lag follows the rate.** A cold node is late whatever it is sent. The first controller knew no usual rate after an idle start, fell to 100 commits a second, and needed 20 s to climb back.
- **That a quicker rise is harmless.** With 2.5 times the gain whenever the lag was under its target, the model swung up to 970 ms. It now applies only after 1.5 s under 200 ms.
- **That any late node should count.** By reading, one costly console could have got a loader refused that waits for each answer, and one connection's burst of statements could have filled the leader's queue.
  So a node needs 60 groups, 50 commits a second always pass, and the queue must be longer than one connection can make it, for 3 s.

A cold start at 3,000 commits a second is slower than before. Its backlog was gone after 14 s, with the second controller and as it is now, and after 10 and 8 s on 0.10.0.
The first cut leaves the nodes idle for a second or two, and the refused commits come again. A higher floor of half the rate would hardly have applied, so we left it.
With a replica that was stopped for nine tenths of the time, none of 6,297 commits was refused. An import of 40,000 rows beside 400 consoles finished, but was over before a limit could act, and left them 5 s behind.

## What full size showed

The rules above did harm in three settings that the model lacked. They are the reason for today's narrower ones.

| Setting | What happened | Change |
| --- | --- | --- |
| [484 nodes](a-thousand-nodes.md) | Some node was always late, so a healthy cluster took 13,000 of 30,000 commits a second | late nodes under a tenth of all don't count |
| The rig at its ordinary rate | All six runs refused commits from their cold start on. On a busy host the help desk took 24,381 a second, against 29,784 on 0.10.0 | the first 11 s of traffic are no surge |
| Retail just over capacity | The limit held it under half of 12,000 a second in three runs of three, with acknowledgements 65 s late, and consoles were no fresher. 0.9.3 took it all, about 1 s behind | at a steady rate, only a lag of 3 s sets a limit. A limit that doesn't move the lag rises until it is lifted |

The model assumed one queue, in which fewer commits always mean less lag. A late engine merges its commits, so its lag hardly follows their rate.
With the narrower rules, retail took all 12,000 a second in two runs on a slower machine, with an acknowledgement p99 of 0.3 and 3.6 s against 0.6 on 0.10.0. Both builds ended about 7,000 groups there.
The price of the narrower rules is that nodes which all slow down get 3 s behind before a commit is refused.
One cold voter on two crowded cores had 10,000 consoles of freight and 13,000 commits a second for 20 s. In one run each, watching for 11 s made its ack p99 fall from 1,370 to 616 ms, with no limit set. On 0.10.0 it was 235.

## Commits that never reach the leader

In a surge at full size nothing was refused, and acknowledgements took 25 s. Four connections have at most 8,192 statements open, which at 31,450 a second is 260 ms in all.
By that arithmetic the leader saw neither a higher rate nor a late queue, and the excess stood unread in the sockets. One connection to one voter shows the same.

| Option | Why not, or why |
| --- | --- |
| Refuse whatever finds the window full | A loader relies on being slowed down. |
| Read ahead, and time each commit | It costs memory for each connection. |
| Refuse once pongs, which queue behind the commits, have been late for some seconds | A backlog at the usual rate would be refused too, and retries only slow it down. |
| **The same, but only if the client has sped up while its wait grew** | The commits between two pongs, over the time between their pings, give the rate at which the client sent them. |

A voter on two cores of a crowded machine had 1,250 consoles of the control room, and 4,000 commits a second on one connection, four times as many for 15 of 20 s. Each row is one run.

| Build | Ack p50, ms | Ack p99, ms | Taken/s | Within 1 s | Refused/s | Ack p99 in the fifth second after it, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 6,631 | 12,517 | 8,441 | 872 | 0 | 10,027 |
| after | 982 | 1,680 | 10,609 | 5,719 | 2,393 | 29 |

A refusal still costs its decoding. With four nodes on three cores the socket threads could not keep up with a threefold surge, and the ack p99 was 3.5 s.
A surge that begins while a client's own window is already full can't be seen, and waits. This has not run at full size.

## Why commits with `follows` still wait

We looked for a small change that would refuse a surge from the client libraries, and found no safe one.

| Option | Why not |
| --- | --- |
| The node refuses them when the window is full | The libraries send a refused commit again, in order, until its timeout. The queue would only move into the client, and each refusal wastes all the attempts behind it |
| The library fails a new commit at once while its oldest has waited for seconds | That keeps order and exactly-once. But the line looks the same after an election, and under a loader with a large window, whose programs rely on waiting |

Only the program knows whether a commit is better late or not at all. The libraries refuse the 100,001st open request, and give a commit up after its timeout.
