# Flow control of commits

## The problem

The leader refused commits only when its own queue held over 2,048 and was 700 ms old. It knew nothing of consoles, so where the live engine was the limit it took everything, and the nodes ended groups.
Where the leader was the limit, it refused in fits, and too little: the rest stood in the sockets. With twice the commits of a small control room, acknowledgements took up to 7 s.

## The design

Each node adds how late its groups are to the request for the leader's revision, which it sends four times a second. That is the backlog of apply, plus the lag that three groups in four stay within.
The leader takes the worst node, or its own queue's wait, and steers a token bucket so that this stays at 200 ms. The excess is refused as it arrives.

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

`FlowControlTest` has one queue, whose lag is heard 250 ms late. These are its figures at 2,000 commits a second.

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

Both were back to normal within 5 s. The new build took fewer commits, since long queues make large batches and refusals cost their decoding.
