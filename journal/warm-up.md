# Warming up before the crowd

Connecting 40,000 consoles took 8 to 20 s, against a target of 4, and a node was a second late when commits began. We suspected parsing and
planning, and cold code.

## Where the time goes

One node took 10,000 consoles at 20M edges. The machine was busy, so these are core-seconds, from one run each, and only their proportions mean much.

| | slow lane | collector | compiler | sockets | the compiler, in the first second of commits |
| --- | --- | --- | --- | --- | --- |
| freight, cold | 15 to 18 | 8 to 10 | 10 to 11 | 5 to 6.5 | 3 |
| with an AOT cache, trained on the same load | 16 | 11 | 11 | 6.5 | 2.3 |
| **after a rehearsal** | 14 to 15 | 10 to 12 | 3 | 4 | 0.5 |
| helpdesk, cold | 59 | 27 | not measured | 11 | 2 |

Parsing and planning are a twentieth of freight's slow lane, and a quarter of helpdesk's, whose saved filters are thousands of different shapes. The
rest is reading the graph and making watches. The bench's own cold process spends about 10 core-seconds on 10,000 consoles, half of it compiling.

The collector's share is the marking and moving of new views, some 10 million objects. A soft limit of 1.5 GiB from the start took about 2 off it, and
promoting at once about 1. We kept neither, since both cost memory in every other hour.

## The choice

JDK 25's AOT cache keeps classes and profiles, but no compiled code, so the compiler had as much to do as before. It would also need a training
run in every build. `0eb651d6` has the node rehearse: made-up clients connect, subscribe and commit over loopback, to a real port and engine
with a scratch graph. A scratch Raft group would need files and three ports, so Raft and the feed stay cold, as do TLS and queries by name.

A rehearsal takes 9 to 15 s on six cores. One core gets through only 2 or 3 of its 30 rounds in the 15 s allowed. Tests start hundreds of
nodes, so only a node with 250,000 vertices and edges rehearses. One that is being loaded does so meanwhile, and stays ready.

At first it ran at normal priority. A restarted leader replays its log at the same time, and commits wait for that, so it now gives way.

**The target is still missed.** Four 6-core virtual machines took 11 to 13 s, or 9 with heaps touched in advance. On 24 shared cores freight took 13 s, as
before, and payments 6.6 s in place of 9. A node needs 30 to 45 core-seconds, and 4 s would allow 24.

## Rehearsing a leader

A control room's first seconds of Cypher left a backlog. The JVM's log of deoptimizations (`-Xlog:deoptimization=debug`) showed why: code that the rehearsal had compiled was thrown away at the first real commits.
The scratch leader applied each commit before the next came, so none ever conflicted. No statement wrote an edge's property or added a float, and nothing went by name or through TLS.

One voter on six cores took 10,000 consoles and 30,000 commits a second, with names and TLS. These are single runs on a busy host, over the first six seconds.

| Rehearsal | Deoptimizations | Methods compiled by C2 | Those of deciding and statements | Compiler, core-seconds | It took |
| --- | ---: | ---: | ---: | ---: | ---: |
| as before | 530 | 826 | 195 | 4.4 | 10 s |
| 12 writes, names, tokens for consoles, the node's own certificate | 411 | 728 | 172 | about 3.3 | 14 s |
| and batches that reach the leader together, with workers in any order | 321 | 565 | 54 | 3.4, under a profiler | 13 s |
| and `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 36 | 361 | 25 | about 1 | |

Busy vertices alone made no conflicts, which we had expected them to.

The two flags make C2 compile the branches that it has not seen taken. That nearly ends the storm, but deciding then takes 30 µs in place of 22, and applying 13.5 in place of 11.7, for the life of the process. We left them out.

What is still cold is Raft, the feed, a socket under back pressure, and the operators that a workload uses in its own way. The heap also grows in those seconds, which takes a third of a core.

**The backlog is smaller, and not gone.** We timed that voter from its second 2 to its second 16, on a host whose load average passed 100. The `fresh` median was 25 ms and the p99 644, in one run.
Release 0.8.0, before and after it, had medians of 4,252 and 2,226, and p99s of 5,792 and 2,605. That compares all of this release's changes so far, and not the rehearsal alone.
