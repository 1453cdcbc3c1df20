# What a commit costs

## The problem

Four nodes should serve 40,000 consoles at 30,000 commits/s on 9 cores, with an `ack_ms` p99 of 10. Freight had taken 12.4 cores, and payments 14.3.
We believed that two thirds of that was hand-offs, small entries and garbage, and could be designed away. Little of it could.

All runs had 20M edges, three voters and a replica on 24 cores of an otherwise idle virtual machine, and the bench on 8 more. The host
matters more than any option below. With its other tenants quiet, freight took 10.4 cores, and with them busy the same settings took 12.0 and 12.8.
So we switched settings on a running cluster, and compare only neighbouring runs.

## Where the cores go

Cores of all four nodes, from `/proc` for each thread and from async-profiler for the parts, at ca7e5888 with the direct writes below. Freight made about 890 log entries, 83,000 pushes and 60,000 wake-ups a second.

| Threads | Freight | Payments | Of which, on freight |
| --- | ---: | ---: | --- |
| sockets | 3.9 | 3.5 | `send` 1.9, of which the receiver's TCP is 1.1; sleeping and waking 0.6; reading commits 0.5; comparing and encoding rows 0.4 |
| coordinator, workers and slow lane | 2.9 | 3.3 | waking the socket threads 0.3 |
| apply | 1.0 | 1.9 | |
| the log and Raft's network | 1.0 | 1.0 | |
| the feed | 0.7 | 0.8 | |
| the collector | 0.9 | 1.2 | decoding commits makes a tenth of the garbage |

`alive` takes 0.5 cores of the sockets' share, nearly all in its own `send`. Code that runs once after each sleep is several times slower than in a loop:
decoding a commit takes 11 µs here, against 2 when timed alone.

## Options

| Option | Cores | Latency | |
| --- | --- | --- | --- |
| Entries 1.5 ms apart, not 1 | 0.7 to 0.8 fewer | mean commit 0.3 ms later, median push 0.6; the same p99 | Not taken |
| Entries 2 ms apart | 1.2 to 1.3 fewer | mean commit 0.8 ms later; the same p99 | Not taken |
| 4, 3 or 2 socket threads a node, not 6 | 0.2 to 0.5 fewer in those threads | with 2, the median push was 1 ms later than with 4, and groups beside a hot commit waited 220 ms, not 120 | Not taken |
| Raft's threads write short messages themselves (e6a7b266) | 0.04 fewer | mean commit 0.04 and 0.1 ms sooner | Taken |
| Scheduler slices of 0.2 ms for the threads of a commit, set with `sched_setattr` | the same | the p99 of `ack_ms` was 0.2 to 1.2 ms lower in four pairs, but it also fell between the pairs, and waits for a core were no shorter | Not taken |
| `alive` after 1.5 s of silence | about 0.25 fewer, by arithmetic | none | Not built |
| A decoder that makes no objects | under 0.2 fewer, by the profile | none | Not built |

The gap between entries is the one large lever, since every node's threads all wake once for each entry. But it buys cores with the median, and 2 ms would still leave freight above 9.
It is one constant in `Batcher`, so we changed it at run time and kept no second version.

The protocol promises `alive` within a second, and a client leaves after two. A longer interval would either move consoles at each short stall, or find a dead node later.

A thread that writes to a peer uses a copy of the socket's descriptor. Netty may close its own at any moment, and the next file to be opened, such as a segment of the log, would get that number.

## Apply

At the peak rate the apply thread is the limit. Freight's peak had fallen 13% below that of 0.2.0, in three pairs taken in turn.
To see small steps on a noisy machine, we loaded several builds into one JVM, and had them apply the same commits in turn, 3,000 at a time. Such ratios repeat within about 2%.

| Step, each on top of those kept | Time for a commit, over 0.2.0's |
| --- | --- |
| before | 1.11 |
| copy untouched properties as one run, find a writer's name once for a run of its commits, and rehearse plain guards | 1.08 |
| fetch an entry's commits before opening them | 1.07 |
| copy records between segments, which the JDK does in Java when they are short | 1.05 |
| check a vertex's identity without copying its record, and hash a retry key once | 1.02 |
| not kept: varints read without a branch; short copies as two longs; fetching the undo log's jumps; a window of 16 commits; the JVM's usual inlining | no clear gain |

A cluster gained less than this promised. Before the last step, four runs of each version in turn, on freight at 4M edges with no consoles, peaked at a median of 216,000 commits/s
(195,000 to 256,000) against 238,000 (220,000 to 264,000) for 0.2.0. That is 9% less, and we did not find the rest: the apply threads' profiles have the same shape.
At 30,000 commits/s, `ack_ms` had a median of 2.6 in both versions, and a p99 of 6.0 against 5.9.

Keyed edges' records, and deleted ones that are about to be freed, are now fetched ahead too. We did not time that step alone. Payments still takes over twice as long
as freight for a commit, since it removes one keyed edge and adds another, each in the tree of a busy shop.

## Guards by query, and names

With a query guard on every commit (`abreast workload guarded`), `ack_ms` had a p99 of 13.2 on 12.2 cores, against 9.8 on 10.5. Each voter spent 7 µs a commit on the guard.
By names and claims, with a token for each console, the p99 of `fresh_ms` was 14.5 against 14.3 by text, that of `ack_ms` 9.9 against 9.8, and the cores 10.6 against 10.5.
Each is one run of 20 s on the same cluster. Neither needed a change.

Payments ran at full size for five minutes with no violation and no console lost, and an `ack_ms` p99 of 12.1. The seconds of its hot commits set that figure; most others were at 7 to 11.
For 20 s of that run, entries were 2 ms apart.
