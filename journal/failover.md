# Failover: when consoles move, and what they pay

In 0.2.0 a node that was cut off kept its consoles for 3 s, and a congested one kept them while they fell 19 s behind. After any
failure the survivors evaluated 9,900 groups from nothing. The targets are all fresh 1 s after a kill, and 3 s after a pause or a cut.
**Neither is met at full size.**

Two set-ups appear below, both freight, with the failure at or near a hot commit. Every figure is one run.

- **Full:** 20M edges, 40,000 consoles and 30,000 commits/s. Three voters and a replica had an 8-core virtual machine each, and the
  consoles two more. Traffic went through tunnels that used the nodes' cores.
- **A tenth** of each of those numbers, on 24 cores of a machine whose load was between 70 and 120. Its counts mean more than its times.

## Paying beforehand: a silent standby

`0a46fc9` gives each of the bench's consoles the same group on a second node, with `every_ms` of a minute. The node keeps the views,
so a console that fails over finds them there.

| at a tenth | without, two runs | with a standby |
| --- | --- | --- |
| views on a node, and their memory | 6,366, 40 MiB | 11,919, 73 MiB |
| cores, all nodes | 4.0, 3.1 | 3.7 |
| the survivors' extra core-seconds in the 2 s after a kill | 3.7, 2.8 | 2.0 |
| all fresh after | 0.7 s, 2.2 s | 0.7 s |

We had expected the failover to become nearly free. It kept over half of its cost: a console still subscribes, and is sent a snapshot.
The standby's steady cost in CPU was lost in the noise. At full size its run never got all consoles connected. It needs 20,000 sockets on
each node and in each of the bench's processes, which is as many files as a process may open there. Without a standby the nodes already took 8.0 to 9.3
cores and up to 3.7 GiB, against targets of 9 and 4.5, so there is no room for twice the views. `739d61e` takes it out.

## Paying in the grace period: a scout

Moving as soon as a node looks ill would have every console evaluated again whenever the whole cluster is slow, as it is in an
election. A node can't decide for its consoles either: one that is cut off knows nothing of the others. So the node only says that it
lags, and the client compares, through a second connection that carries no requests. A group's own `lagging` would not do as the signal,
since an expensive group lags on every node.

The scout doesn't warm the other node. The console is stale already, so once a better node is found, moving is as quick as warming,
and keeps no group in two places.

**What failed.** The first version (`954407d`) also sent a scout after 1.1 s of quiet. At a tenth it passed, and a pause cost 2.3 s
against 3.0 in 0.2.0, whose bench waited 2.5 s for a silent node. At full size it flapped. Heartbeats are up to 0.92 s apart, so a stall of half a second looked like a failure, and
the consoles that moved stalled the next node. One run had 30,603 moves where the kill explains 9,900. A longer rest after each move
(`c19df93`) still gave 18,559. `e1482a9` drops that trigger, and a silent node is left after 2 s, as before.

| all fresh after, s | 0.2.0, a tenth | the first version, a tenth | full size, with no scout for quiet | consoles that moved, at full size |
| --- | --- | --- | --- | --- |
| `kill -9` of the replica | | 0.7, 2.2 | 3.4 | 9,878 |
| the leader paused | 3.0 | 2.3 | 4.4 | 9,900 |
| a node cut off: the leader at a tenth, the replica at full size | 3.8 | 2.8 | 5.7 from its last push | 9,878 |
| the replica's link held to 8 Mbit/s | | | 9.9 from its last push, about 12 from the start | 12,439 |

At a tenth, on the final code, a replica was cut off under 100 JavaScript clients. Its 25 were live elsewhere within 2.1 s and no other
moved, while the bench's consoles took 3.6 s.

On the congested link the first consoles left because they heard nothing for 2 s. Some 2,500 more moved than that node held, and we
did not find out which. After the kill, the worst wait of a console that stayed was 541 ms, against a target of 250.

## Where the time goes now

A survivor spent 3.5 to 4.7 core-seconds on first evaluations, and over 3 on young collections. The slow lane kept only about one of its
four threads busy, since the coordinator lets few chunks of views out at once. With eight times as many out, a kill cost 2.2 s in
place of 3.4, and the worst wait of a console that stayed rose to 984 ms.

Preparing the heap's pages took another 2 core-seconds, so we tried without it. A kill then cost 6.3 s, and `ack_ms` p99 was 751
against about 100. That run also had 3,000 needless moves by the first version. It gave no ground for taking `HeapPages` out.

## The heap's pages, and the bench's own share

These runs had four 6-core virtual machines, warmed up, and the consoles on four more. That is less room than above: a survivor's tunnel and
its own consoles took half of its cores. The machines' speeds differed by up to two. Each row is one run, with the replica killed in a hot commit.

| | all fresh after, s | p99 and worst of the consoles that stayed, ms |
| --- | --- | --- |
| as it was | 4.3 | 491, 1,020 |
| the collector and `HeapPages` at nice 10 | 4.1 | 544, 1,126 |
| a heap of 3 GiB, touched at the start | 1.8 | 213, 719 |
| **`bdc49fc2`**, tried with 12 chunks a thread and landed with 8 | 1.9 | 200, 524 |

We had blamed first evaluations, but the third row showed that over half was memory. At each step of the soft limit, `HeapPages` read all the
prepared pages again, as fast as it could, just when the survivors were busiest. It now reads each once, and slowly while the heap has room. The same
commit lets the slow lane use five of six cores, and gives it more chunks at once. The three were measured only together.

What is left is work. A survivor spent 2.9 core-seconds on 3,300 groups' first evaluations, mostly waiting for memory, and 2 on collecting.
A paused leader cost 5.6 s, and 4.7 with the slow lane at nice 6, which is within these machines' noise. Both miss the target.

The bench was harder on the cluster than real clients are. Its consoles shared one memory of failed nodes that lasted 3 s, so some went back
to the ill node. Only 500 in a process could have a scout. And it put off reconnecting for up to 200 ms in a burst. Since `5daf4608` each console has the Java
client's `NodeDirectory`. With the replica held to 8 Mbit/s, exactly its 9,878 consoles then moved, within 4.5 s. All were fresh after about 8 s.

## A million consoles

Freight's 40,000 groups were each watched 25 times, at 20M edges and 30,000 commits/s. Three voters of 6 cores took no groups. There were 150 replicas of
4 cores, and 84 machines of 4 cores held the consoles, which knew five replicas and followed hints. All traffic went through tunnels. After 17 s of warm-up, 39 s were
measured. Fifteen replicas were killed in a hot commit at 18 s, and the leader at 31 s. One console in ten was timed.

| | |
| --- | --- |
| all connected in | 27 s |
| violations, lost consoles, pushes compared with reads | 0, 0, 78,856 |
| `ack_ms` p50, p99, and the longest gap | 11, 24, 227 |
| `fresh_ms` p50, p99 (target 50) | 46, 1,140 |
| a second's p99 before the kill, and in the four after | 380 to 2,000; 1,700 to 3,500 |
| consoles on a replica: least, median, most | 3,200, 6,800, 8,900 |
| a replica's mean `push_delay_seconds`: median, ninth decile, worst | 12, 52 and 166 ms |
| consoles that moved, where the kill explains about 100,000 | 133,000 |

**Both targets are missed.** Some console was stale all through the run, so the report has no time until all were fresh. The busiest replicas and
console machines had no core to spare, and consoles there took their nodes for silent. We did not tell the two apart.

A first run, on 170 replicas, reported a median of 6 s while the replicas' own delays were as above. The coordinator had fallen behind 2 million samples a second,
and took the backlog for a shift of the other machines' clocks. That is mended, and `--time-one-in` avoids the backlog.

This bears on two figures of [the run of 600 replicas](figures-0.2.0.md#sizes-that-have-run), though it proves neither.

- **`ack_ms` p99 of 26.** The same three voters gave 24 with 150 replicas, 25 with nine, and 45 with none. So the machines vary by more than the replicas add.
- **Slow readers' p99 of 13.7 s, against 1.0 at ten replicas.** Ten replicas held a tenth of the workload's groups, and 600 held all. The few slow consoles whose groups
  change faster than they read set the p99, and a small sample may have none. It was 1.7 s with a quarter of the groups on one node, and 5.6 s here with all.

## A node that has just started

A node used to be ready within 3 s of the leader. Now it must first have come within a second, and have [warmed up](warm-up.md).

## The exact rules in 0.11.0

A node that is only short of cores sends `node_lag` to a tenth of its clients each second. The clients rest for up to 32 s between tries to leave it.
A node leaves no more on its way to a client than that received in the last half second, plus 16 KiB, and merges pushes meanwhile.
If a node has no room for a further group, a client moves only if it has no live group or feed, since those could lose their places.
