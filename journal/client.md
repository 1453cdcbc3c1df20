# The client, and how it knows that a state is live

The problem: a console must survive any node, and must never show old data as live. The protocol says when a group
lags, but never that it has caught up, and a resume with nothing newer gets no push at all.

## Liveness

- **After a resume.** Going live on `subscribed` was the obvious rule. It shows old rows as live until the first push,
  which took up to 6 s in a run on an overloaded machine. Waiting for a push never ends on an idle cluster. So the client
  goes live on `subscribed` only if it holds the newest revision that any node has mentioned, `hello` included.
- **After a lag.** A timer of 1.5 s would turn a group live in the half second before silence is noticed. So the lag ends
  only when a message arrives 1.5 s or more after the last notice.
- **A slow listener.** The first version relied on the node, and that was wrong: socket buffers hold minutes of small
  pushes, and the node's notice waits behind them. Comparing a push's `time` with the local clock fails when the leader's
  clock stands still, or either clock jumps. A ping each second adds 40,000 messages a second at full scale. So at first only
  Java had a rule, which timed how long reading had been held back. JavaScript can't see that, and showed rows 12 s old as
  live; behind a proxy both showed rows 28 s old. The two rejected ideas cure each other's fault: the clocks raise a suspicion
  for nothing, and one probe settles it. With a listener of 10 ms and 300 commits/s, the oldest live state is now 1.5 s old, and
  1.6 s behind a proxy that buffers 4 MiB, with no help from the node. A clock that jumps costs one stale round trip.

## Moving

A commit that is refused stays on its node for 1.5 s, because during an election no other node can do better. At first
every node got that long. With the leader and two replicas cut off, a writer then paused for 6.5 s in one run. Each
further node now gets 0.3 s. `overloaded` never moves a writer, since moving sends all its commits again.

A new client tries one hinted node, for 0.5 s, while it keeps its first connection. So spreading costs nothing behind a
load balancer but that half second, and needs no setting.

## A query that kills its node

One watch ran a node out of memory, and the client carried it to the next: two voters died in 4 s. The node's budgets are the
cure, and the client is the second line. It can't tell a guilty query from one that was in flight when a machine failed, and a
phone's link fails far more often than either. So it never ends the group, which was the first plan. It only waits before
another node gets it, and only if the lost node was still alive half a second into the work. Reaching the same node again
clears it. The price: a console whose node dies during a slow first snapshot waits 10 s. The two figures are judgements, not
measurements, and a query that kills within half a second is not caught.

## Order of commits

Each retry had its own back-off, so a field saved as it was typed kept an older value in 6 rounds of 6. Sending one commit at
a time would cap a writer at one commit a round trip, and one that was given up could still land late. So commits stay
pipelined, each names the open one before it, and the log refuses one that is early. An early commit is sent again only once
the one before it has been: sending it at once would spin through the log for as long as that one is lost.

That still sent the whole line again after each refusal: about 120 `out_of_order` for each acknowledgement in an overload. A fixed
window would cap a healthy writer, and halving one wastes most of a long line before it bites. So a refusal narrows it to 16
at once, and each answer widens it by one. The back-off is that of the refused commit, since the others wait for it. Against
a fake node that takes 50 commits every 10 ms, 5,000 commits from the JavaScript client got 2.1 `out_of_order` each, down from 49, in 2.2 s
against 2.5 s.

Three real voters on four shared cores then got 2,000 writes of 250 rows a second for 15 s, once for each client:

| | `out_of_order` for each acknowledgement | acknowledged | `unknown_outcome` | well again after |
| --- | ---: | ---: | ---: | ---: |
| no window | 271 | 1,547 | 29,800 | 45 s |
| a window | 21 | 5,938 | 25,257 | 45 s |

Recovery is no quicker, because the backlog still waits out its 30 s, and commits then reach the window just as their time ends.
Even before that there were about 10 `out_of_order` for each acknowledgement, with no other refusal seen.

The nodes' counters explained those: the log answered `overloaded` about twice for each acknowledgement, and the node sent such a commit again by itself. So the client saw only that the rest of
its window was early, and the waste goes with the window's size. Each row is one run, of the spike's first 10 s:

| window after a refusal | `out_of_order` for each acknowledgement | acknowledged |
| ---: | ---: | ---: |
| 16 | 10.3 | 1,359 |
| **4** | 3.1 | 1,771 |
| 3 | 2.3 | 1,796 |
| 2 | 2.1 | 1,820 |

The machine was more crowded for the first. The window doubles with each round trip, so a healthy writer pays two more of those after a refusal.

## Quick changes of parameters

Each modify waited its turn, so 20 s of changing a costly parameter four times a second left panels up to 42 s behind. Now
those that wait go as one. Merging all of them was the first plan, but then a faulty query that a later call replaces never
reaches the node, and its caller hears of success. So only parameters are skipped, and a faulty one that is skipped goes unreported.
Sending the calls of a refused change singly would bring the queue back, so it is halved. The shared cases count the
requests; the scene of 42 s was not run again.

## Decoding

Requests are read with Jackson's streaming parser straight into the model's records. A freight commit (231 bytes, 2.2
changes) took 1.7 to 1.9 µs of thread time on a shared machine, over 200,000 of them. At 300,000 commits/s that is about
half a core, spread over the socket threads, so no parser of our own was tried. The field's path is built only when a
request is refused, from the parser's own context.
