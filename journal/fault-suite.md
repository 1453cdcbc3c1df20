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
record in one pass, and report a breach while the run goes on.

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
- That still left the record's own lock. The suite once stalled in it for 1.9 s, and the message caught there was blamed on its
  node. The clock is now read first.
- The check of old data excused an undone change only if the present matched. A change that was undone and followed by another
  fooled it once in 35M messages. Our first repair looked for a match member by member, which an independent review showed to be
  too lenient. Now one revision of the last 3 s must match the whole group, which is stricter than the original was.
- The checker ran at 60% of the load's pace, so its verdict on 30 minutes came 16 minutes late. Nine tenths of its work is comparing
  rows, which now uses every core once the load is over. Doing so earlier would starve the clients that it judges.

## What the runs found

"Separate machines" are 3 one-core voters and 2 two-core replicas, at 10,000 commits/s and 4,000 consoles.

| symptom | cause | fix, and what it did |
| --- | --- | --- |
| On separate machines, the first leader after a three-way partition lost office in 4 of 5, 2 to 11 s later | Links given up in the partition ended at the followers only when TCP next retried: 7, 13 or 27 s after the cut. That looked like the leader's death | only the newest link counts: 0 of 14 |
| Elections with no fault, in a restart | JRaft dates a leader's lease from its slowest follower, and then grants that follower's pre-vote. We did not catch it in the act, but a test shows it | a leader grants none. In 31 minutes every election followed a fault, with collector pauses of up to 90 ms |
| A voter elected in its replay stalled writes | Raft elects by the log alone | a follower that is through takes over. Barring the voter from standing was not built: its log may be the only one that can win |
| A replaying voter could not vote, and in a test hung for good | 4,096 notices of commits filled JRaft's apply queue, for which it waits with locks held | notices are withheld while the apply thread is far behind |
| After a power cut of all one-core voters, a writer paused 16 to 31 s | up to 13 s of replay; then up to 10 s on one busy node, as the client's patience had grown with each refusal | small checkpoints come after 2 s of applying, and patience grows only with silence: 13 to 18 s, of which 6 to 8 pass before the first election |
| A writer on a cut-off node paused 3 to 9 s | the node held commits for 3 s, and the next cut-off node for 2.5 s | refusing after 1.2 s without a route: 2 s, or up to 4.8 s if the cut is one-way or takes the leader |
| Old data looked live on a busy node, 1,886 times in 31 minutes | the sweep that sends `lagging` queued behind pushes, while a timer sent `alive` | that timer checks the lag too, and a queued push counts |
| The same, 3 times in 10 minutes of overload | in the one examined, a modify dropped the waiting push, and its age with it | the age is carried over |
| A first snapshot of a costly group looked live for 0.3 s though it was 4 s old, and another took 42 s with no word | a group heard of its lag only once it had a push, and then only of the node's | `lagging` may come before the first snapshot |
| In overload, half of the consoles were out of date | pushes got 500 µs after each round of reading, however long that took | they get as long as the reading took: about 11,000 pushes/s, from 7,000, on another machine |
| A voter with 100 MiB live grew its heap to the 1 GiB limit in 10 minutes | G1 sizes the heap at each marking as if the garbage were live | `MinHeapFreeRatio=0`: it stayed at 240 MiB |
| In overload the heap grew to 4.7 GiB, with 60 MB live afterwards | G1 answers frequent pauses with a larger heap | `GCTimeRatio=1`: 1.5 GiB |

Consoles on a cut-off node still miss the 5 s that we want: after 5 of 6 cuts of the leader the last was fresh only at 5.5 to
6.7 s. The protocol has them wait 3 s, and the rest is their reconnecting on a full machine.

## Runs

All on virtual machines, whose speed varies. No run showed a lost or repeated commit, or a wrong row.

| run | code | commits, pushes | result |
| --- | --- | --- | --- |
| 30 min, 132 faults, on 8 cores | b3b2e72, with 6847564 | 18.3M, 55.8M | every promise held |
| 30 min, 127 faults | 1d23f4a, with a415adb | 18.1M, 54.5M | every promise held |
| 5 voters, half the load, 20 min, 82 faults | the same | 6.5M, 19.6M | every promise held |
| separate machines, 31 min, 42 faults, 9 of them power cuts of all voters | 3ebcc09 | 16.3M, 34.8M | **old data looked live**, as above. All else held |
| separate machines, 8 min, 12 faults | 1d23f4a, with a415adb | 4.7M, 9.9M | every promise held |
| 400 consoles stalled for 10 min | 3ebcc09 | 5.9M, 13.8M | every promise held, and memory was level after 4 min |
| 250,000 commits/s offered for 10 min to 3 voters on 2 cores, which took 73,000; 1 GiB heaps | 020d6e0 | 42.1M, 11.1M | every promise held. Nodes ended at 1.8 to 2.1 GiB, up by 3 to 10% in the last 5 min |
| the same with default heaps, and `GCTimeRatio=1` | 1d23f4a, with a415adb | 39.8M, 4.1M | **old data looked live** 3 times. A writer paused 34 s |
| the same for 280 s | 158816f, with 85439d3 and 1af743f | 18.4M, 3.1M | every promise held. No writer paused over 1.5 s |
| 30 min, 136 faults | fe73b9a | 18.6M, 57.2M | every promise held |
| separate machines, 30 min, 31 faults, 5 of them power cuts of all voters | fe73b9a | 16.4M, 35.4M | the check of old data fired once, wrongly, as above. All else held |
| 250,000 commits/s offered for 10 min, with 1 GiB heaps and with default ones | fe73b9a | 38.7M, 8.3M; 27.2M, 4.8M | every promise held |
| 400 consoles stalled for 10 min | fe73b9a | 5.9M, 14.1M | every promise held |
| the audit on separate machines, 12 faults | fe73b9a | 0.8M, 0.9M | **two checks failed**, on the late first snapshots above. All else held |
| separate machines, 30 min, 35 faults, 5 of them power cuts of all voters | 5d0bb32, with b7c3afd | 16.5M, 34.5M | every promise held |
| the audit on separate machines, the same 12 faults | the same | 0.8M, 0.9M | every check held |
| the suite and the audit, each at 3 and 5 voters | the same | 1.3M, 3.3M | every promise held |

Two more 30-minute runs were stopped after a breach of the check of old data in their first minute: one for the record's lock,
one for the late sweep. One overload run ended when its machine ran out of memory, before `GCTimeRatio=1`.

Overload is counted at the writers. A node stops reading a connection that has 8,192 commits open, so the excess waits
there, and the suite's writers then skip turns. Voters with a core each took 57,000 of 150,000, which is only 2.6 times.

The runs with churn shared 24 cores with other work, at load averages of 25 to 115. The support desk ran at 3 voters just before 620d8e8a
was landed, and at 5 just before ba54b03d, with 1.8M commits each. Every fault once, at 3 and at 5 voters and `--rate 500 --consoles 100`,
ran just before 2f2a952e. No promise broke.

## Measuring a leak

Resident memory can't show a leak for a long time, because a JVM keeps the heap that it once used: nodes that held 90 MiB of live
data stood at 800 MiB. So the suite counts the objects that survive a full collection, and adds buffers and the graph. One node's samples,
20 s apart, went 27, 33, 55, 65, 71, 71, 80, 80, 82, 91 MiB while history and the retry table filled, and then stayed between 80 and 96.
A limit on the total rise would have had to allow for that warm-up, so the check wants a rise in each of four minutes instead.

## The audit on two cores

Most of its time was spent waiting for 64 MiB of log, three times. Commits that a guard refuses fill the log without a revision, so they
now bring on checkpoints without adding to the record. Running the nodes without the optimizing compiler saved almost no CPU time, and made
the runaway query outlast its minute, so that was dropped.

## A firewall, a frozen file system and swapped addresses

The suite missed three bugs of 0.3.0 for want of these faults. They are left out of the default list, because a longer list would change what each seed does.
Each ran alone at 3 voters and a replica, with `--seed 1`, on a busy machine:

| fault | 0.3.0 | 0.5.0 |
| --- | --- | --- |
| `firewall-leader` | no voter took over in 30 s. In an earlier run, at a load average of 200, one did after 18 s | every promise held |
| `freeze-leader-disk`, under a light load | no voter took over in 30 s | every promise held. Writers paused 7.1 s |
| `swap-addresses` | no node was ready after two minutes | every promise held |

Four minutes of all three at 5 voters, mixed with cuts and with old and empty disks, broke no promise on 0.5.0.

The first freeze, at 200 commits/s on a 512 MiB heap, did not break 0.3.0: the leader fell silent, and was replaced like a paused one. The likely cause is a
collection that waited for the thread that hung in a mapped file. So the memory gauge now leaves a frozen node alone, and the manual advises a light load.

Only `firewall-leader` runs in CI, where it adds about 35 s. The freeze needs root and loop devices. With the swap, the new test took 107 s on a busy machine.

## The audit's rule for a costly group

Commit ddde1fd1 took the one costly group out of the check `progress`. A model that had not written it checked that afterwards. It is a loosening: on a record
of 0.5.0 at CI's load, the old rule fails 17 of that group's 186 moments. But the manual promises a push every 5 s only to an untouched group, so the
old rule was wrong. `lagging` held in all 201 of the group's moments, and saw its planted bug there. While the load runs, nothing bounds how late that group's next push may be.

## Other workloads

| run | result |
| --- | --- |
| `--workload` with a support desk of 2M edges and 300 consoles, `--rate 3000 --minutes 10`: churn, kills, and old and empty disks. Once at 3 voters and once at 5, on a busy machine | no violation, and no console lost |
