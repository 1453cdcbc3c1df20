# The order of a crowd's handshakes

## The problem

When everyone reconnected at once under load, the rig had [450,000 to 700,000 stale console-seconds](month-of-failures.md), and the budget is 200,000. We suspected refusals, back-off or first evaluations.
On one voter with an eighth of the load, nobody was refused, and the engine was nearly idle. Yet **not one of 5,000 consoles came back in the first 7 s.**

A connection takes four round trips, and every queue on its way was first come, first served. So all took their first step before any took its second, in the generator and in the node.
Where the node was the slower, the crowd then waited in the kernel's queue of 4,096 for longer than a client's 2 s. We infer that each handshake began just as its client gave up, since the threads stayed busy and next to nobody got in.

## Options

| Option | Verdict |
| --- | --- |
| A limit on handshakes under way | Not built. Distant or idle clients would hold the places while the thread had nothing to do. |
| Refusing the excess | Not built. A refusal can only be sent after the handshake, which is the cost. |
| Resumed sessions, or a cheaper exchange of keys | [Rejected earlier](socket-budget.md#handshakes). They would move the cliff, and not remove it. |
| **Accepting all, and starting a few for each look at the sockets** | Chosen. Later steps and served consoles pass first steps. A client that leaves while it waits costs no cryptography. |
| **The newest first, once the oldest has waited 0.5 s** | Chosen. Whoever is started then has time to finish. The others dial again, or are served once the crowd thins. |

The generator now dials in the same way. It never waits for an answer, so a slow node still meets the whole crowd, and a console that waits to dial counts as stale.

## Figures

One voter had four cores and two socket threads, with 5,000 consoles of the control room, or of the arena where it says so, churn and 3,750 commits a second. Each row is one run of `EVENTS=reconnect bench/month` on a busy machine. The budget at this size is 25,000.

| Node's key | Generator | Node | Stale console-seconds | Worst console, s | `ack_ms` p99 |
| --- | --- | --- | ---: | ---: | ---: |
| P-256 | as before, one core, with a profiler | 0.11.0 | 43,207 | 11.1 | 581 |
| | dials in turn, one core | 0.11.0 | 22,645 | 7.7 | 24 |
| | the same | new | 23,874 | 8.0 | 25 |
| RSA, 2,048 bits | dials in turn, two cores | 0.11.0 | 15,705 | 6.7 | 37 |
| | the same | new | 15,846 | 6.2 | 48 |
| RSA, 3,072 bits | dials in turn, two cores | 0.11.0 | 71,995 in the 18 s that were scored | all were given up as lost | 99,025 |
| | the same | new | 22,466 | 9.1 | 102 |
| the same, on the arena | the same | 0.11.0 | 76,609 in 23 s | 4,405 were given up as lost | 694 |
| | the same | new | 22,152 | 9.0 | 45 |

**With P-256 the generator was the limit, so that gain is the instrument's, and no user sees it.** The node's own change gains nothing until its socket threads are the limit. The longest key made them so here, and we expect a lack of spare cores to do the same. We did not run it at full size.

## What is left

A connection costs the node's socket threads about 1.3 ms, of which two fifths are TLS, and its tokens under a tenth. A client that has lost its connection tries another node first, so it misses the views that its last node has kept for it.
