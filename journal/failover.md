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

## A node that has just started

A node used to be ready within 3 s of the leader. Now it must first have come within a second. That does nothing for
[cold code](collector.md#a-cold-node), which still stalls a node when the full rate first arrives.
