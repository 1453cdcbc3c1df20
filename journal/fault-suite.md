# The fault suite

The problem: check every push of 4,000 consoles, at 10,000 commits/s, for 30 minutes, while nodes fail. That is about
18M commits and 60M pushes.

## The model

| option | verdict |
| --- | --- |
| the naive store and evaluator | the store copies the graph for each revision, and queries scan it; kept as the oracle for the next option |
| a ledger for one workload, with every version of every number | chosen: eight bytes a version, and any revision by binary search |
| sampled reads at a push's revision | trusts the system to check itself, and misses a lost commit |

The ledger needs every commit's outcome, so writers retry for ever. A gap in the acknowledged revisions is an empty
commit as soon as every commit sent before the next acknowledgement has its outcome. That lets the checker follow the
record in one pass, and report a breach seconds after it happens.

Messages are recorded at the socket. Above it, the client library would turn a wrong `base` into a quiet reconnect.

## Partitions without root

Network namespaces need root, which CI may not have. A proxy in front of each node cannot tell who dials it, so it cannot
cut one pair. Instead each node's JVM gets its own hosts file, in which the one advertised name is a loopback address of
that node's own. The address that a proxy is reached at then names the dialler.

A proxy accepts a connection even when its target is down, and then closes it. So it never shows "connection refused"
or a lost handshake; only separate machines do.

## Wrong guesses

- `kill-in-checkpoint` first killed whichever node began a checkpoint first. That was always a replica, so no voter ever
  wrote one, and the catch-up faults after it never copied one. It now picks its victim beforehand, and both faults print
  whether they left a half-written file.
- The check of old data first timed a message from when the suite handled it. On an 8-core machine the suite's own threads
  fell 3 s behind, and it blamed the nodes: a stall run had 8,085 breaches, and none once the client's measured wait was
  subtracted. The limits stayed as they were.

## Runs

All on virtual machines, whose speed varies. The first five put the nodes and the suite on one machine of 8 cores.

| run | commits, pushes | result |
| --- | --- | --- |
| 3 voters, 2 replicas, 10,000 commits/s, 4,000 consoles, 112 faults in 30 min | 15.9M, 36.1M | no wrong answer. The check of old data, before the fix above, fired 57,334 times in 33M, and those were not all examined |
| 5 voters, 2 replicas, 5,000 commits/s, 2,000 consoles, 107 faults in 28 min | 7.4M, 17.8M | every promise held |
| the first load, with the leader killed 25 times | 3.0M, 7.5M | every promise held. The unluckiest writer paused for 161 ms at the median, and 787 ms at worst |
| the first load on 3 voters and 1 replica, 400 consoles stalled for 10 min | 5.9M, 14.7M | every promise held. Nodes stayed at 614 to 746 MiB through the last 3 min |
| 125,000 commits/s offered for 5 min to 3 one-core voters, which took about 55,000 | 16.5M, 6.9M | every promise held. Heap after collection stayed at 190 to 230 MiB once history was full, and the usual rate came back unaided |
| the first load on separate machines (3 one-core voters, 3 replicas), twice: partitions, pauses, and 8 power cuts of all voters | 12.1M, 25.5M | every promise held |

A second 30-minute run of the first load, on 12 shared cores (86 faults, 14.7M commits, 29.5M pushes), had no wrong answer
and no breach of the check of old data. One paused voter exited on a SIGHUP, in the second in which the shell that had
started the suite ended.

What those runs showed beside the promises:

- With one-core voters, the unluckiest writer paused for 22 to 34 s after a power cut of all voters, of which the machines
  were down for about 2 s.
- Collector pauses on those voters reached 169 ms, and no election came without a fault. But in both runs, the first leader
  after a three-way partition lost office within 6 s, as the consoles came back. In the run examined, no pause then passed 44 ms.
- A writer whose own node is cut off waits 3 to 7 s, because the node takes 3 s to give up.
- With every fault mixed in, the checker fell about 90 s behind in 30 minutes, and needed a heap of about 10 GiB.
