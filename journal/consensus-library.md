# The consensus library

**Problem.** Acknowledged commits must survive a minority of crashes, at 30,000 commits/s with a p99 of 5 ms, and a voter
must be able to catch up on a graph of 10 GiB. We also needed a hook to hold back a restarted voter's votes.

## Options

Before any product code, four libraries ran as three JVMs on loopback, with fsync, 150-byte commits and a state machine
that only counted. The machine was shared, so differences in p99 under twofold are noise.

| | SOFAJRaft 1.4.1, our store and transport | Ratis 3.2.2 | MicroRaft 0.7 | Aeron Cluster 1.49.3 |
| --- | --- | --- | --- | --- |
| p50 / p99 at 30,000/s, ms | 0.72 / 4.4 | 1.3 / 5.4 | 1.0 / 7.6 | 3.6 / 9.4 |
| gap after `kill -9`, median ms | 490 | 860 | 2,500 | 1,000 |
| empty disk | recovers | stuck while idle | stuck until the leader changes | recovers |
| 2.5 GiB snapshot under load | 15 to 30 s, on its stock store | never completed | held on the heap; not run | not run |
| hook for votes | the transport | the transport | the transport | none |

All carried 300,000 commits/s, so behaviour under failure decided: **JRaft**. We keep its node, replicators and ballots, and
replace its log, vote file, snapshots, transport and timers. RocksDB, Bolt, Hessian and JNA are not shipped.

## What we changed, and why

**Followers hear of a commit at once.** JRaft tells them with the next heartbeat, or after flushing the next append. The
plan was an empty entry after each burst, which costs every voter a flush. A heartbeat that wants no answer, sent behind the
entry, does the same with no disk.

**A long timeout and a fast path, not a short timeout.** The trial used 300 ms. We use 700 ms, and when the leader's links
close, the followers compare logs and the best one stands at once. Writes through a follower's HTTP port resumed after:

| 3 voters, 10 trials, load average 16 to 26 on 32 cores | least | median | most |
| --- | --- | --- | --- |
| `kill -9` of the leader | 58 ms | 144 ms | 218 ms |
| `SIGSTOP` of the leader | 758 ms | 786 ms | 843 ms |

**Entries are 1 ms apart under load.** Cost follows entries, since each wakes about ten threads and flushes three disks. At
10,000 commits/s, one run each on the busy machine, pacing took entries from about 1,450 to 960 a second, the leader from
1.38 cores to 1.21, and a follower from about 1.0 to 0.83. Latency was too noisy to compare. A lone commit never waits.

**A wrong clock is outvoted, not deposed.** The plan had a leader step down if its clock was 10 s from most voters'. With
three clocks that all differ, nobody could ever lead. Stamping the median needs no election.

## Wrong guesses

- *A short vote timer is harmless.* With 450 ms added to every flush, nobody was elected in the 40 s that we watched: a
  vote takes three flushes. The timer now doubles after each failure, and that election takes 5 s.
- *Throwing on the failing thread halts the node.* JRaft's threads have their own handler, which only logs. With a failed
  fsync injected, the voter fell silent but stayed up. The error now goes to a thread of ours.
- *700 ms covers any pause.* With each voter on one shared core, 16 MiB commits caused collector pauses of 500 ms, and an
  election in two runs of three. Voters now wait 2.5 s for a while after a large entry: no election in three runs.
- JRaft takes `SIGUSR2`, with which the JVM suspends threads for profiling. The launcher moves the JVM to another signal.
