# The figures of 0.2.0, with its targets and misses

Abreast carries the whole [Tidewater load](../docs/benchmarking.md#workloads) with no wrong answer. It meets every "must" there except
those for the hot commit, and for a node that is cut off. Times are in ms unless a unit is given, and
[benchmarking](../docs/benchmarking.md#the-report) defines each figure.

Unless a section says otherwise, the code is that of `5d0bb32`, and the machine was a 32-core AMD EPYC virtual machine with
125 GB and one disk, which ran nothing else but shared its host. Such machines differ in speed by half. Three voters and one
replica, all serving consoles, shared 24 cores and that disk, with default settings. The generator had the other 8 cores. A cell
gives the median and the range of three runs. No run on this page had a violation or lost a console.

```sh
export NODE_CORES=0-23 BENCH_CORES=24-31
```

## The Tidewater load

200M edges, 40,000 consoles and 30,000 commits/s, for ten minutes a run. Each run restarted the cluster and went on in the same
commits. The host was quiet: in each, the cores waited 2 s for it.

```sh
full() { EDGES=200000000 KEEP=1 COMMITS=57000000 SEED=7 bench/run "$@"; }
WARMUP=1 MEASURE=3 full                    # loads the graph
WARMUP=20 MEASURE=600 full --late 1200     # three times
```

| figure | must | aim | measured | |
| --- | --- | --- | --- | --- |
| `fresh_ms` p50 | | | 3.3 (3.2-3.4) | |
| `fresh_ms` p99 | 25 | 10 | 7.8 (6.9-8.5) | aim met |
| `ack_ms` p99 | 15 | 5 | 5.3 (4.7-5.6) | must met; the aim in one run |
| `hot_ms`, worst of 60 | 100 | 50 | 117 (113-128) | **missed** |
| `hot_ms` p50 | | | 87 (87-92) | |
| `fresh_ms` p99 of untouched groups during a hot commit | | | 81 (77-85) | |
| `fresh_ms` p99 with the expensive member | 250 | 50 | 9.8 (7.9-12.1) | aim met |
| `stale_share` | 0.1% | 0.01% | 0.0003% at most | aim met |
| `first_snapshot_ms` p99 under load | 200 | 20 | 15 (11-22) | must met; the aim in two runs |
| all consoles connecting | 15 s | 5 s | 6.7 s (6.1-9.1) | must met |
| the largest node's peak resident memory | 14 GiB | 10 GiB | 9.7 GiB (9.6-9.8) | must met; the aim too, not counting up to 0.7 GiB [held ready](../docs/operations.md#memory) |
| all nodes ready after a restart | 60 s | | 17 s (17-21) | met |
| cores, all nodes | | | 10.0 (9.8-10.4) | |

Each run kept the rate and sent 85,000 pushes a second. Together they made 80,897 comparisons with reads. Loading the graph took
4.0 minutes, against a target of 15. In one run at `03b3a32`, on three voters and 16 cores, all were ready 28 s after a `kill -9`
straight after loading.

### Why the misses

- **Hot commits.** One costs each node about 120 ms of socket writes, 110 ms of view work and 28 ms on its coordinator, and
  all four nodes want the same cores at once ([profile](hot-commit.md#second-pass)). A bare broadcast of the same
  bytes, straight after the third run, took 38 ms at the median (`abreast bench floor --sockets 24000 --bytes 260 --senders 16
  --threads 2`, on all cores). Our median is 2.3 times that, so the target of twice is **missed** too.
- **A contended host.** Hot commits come every 10 s, so once they last much over 100 ms they fill a hundredth of the time, and
  set the p99. Three such runs at `03b3a32`, in which the cores waited 77, 470 and 1,147 s for the host, had a `fresh_ms` p99 of
  18, 37 and 68, and worst hot commits of 153, 264 and 466.
- **Connecting.** In one profile at 20M edges, with the heap grown beforehand, it cost a node about 40 core-seconds: first evaluations took 15, and the collector, the
  compiler and the sockets about 8 each.
- **A cold node.** Every run here has a warm-up. When the full rate reaches nodes that have just started, the first seconds
  are up to 1 s late ([the compiler](collector.md#a-cold-node)).

## At 20M edges

`MEASURE=60 SEED=6 bench/run --late 1200` runs as many consoles and commits on a tenth of the graph, straight after loading it.
The machine was a slower one than that above.

| figure | measured | |
| --- | --- | --- |
| `fresh_ms` p50 | 4.8 (4.5-5.0) | |
| `fresh_ms` p99 | 14.8 (13.4-15.5) | must met |
| `ack_ms` p99 | 10.8 (9.9-11.2) | must met |
| `hot_ms`, worst of 6 | 128 (125-147) | **missed** |
| `hot_ms` p50 | 115 (109-122) | |
| `fresh_ms` p99 with the expensive member | 18 (18-20) | aim met |
| `stale_share` | 0.003% (0.002%-0.011%) | aim met in two runs |
| `first_snapshot_ms` p99 under load | 26 (24-31) | must met |
| all consoles connecting | 9.5 s (9.3-11.2) | must met |
| cores, all nodes | 11.3 (10.8-11.6) | |

### Latency against load

![Latency against commits a second, with 40,000 consoles](latency.svg)

One workload, written for 30,000 commits/s with `--seed 8`, ran at each rate on a restarted cluster, as with
`abreast bench --rate 10000 --warmup 12 --seconds 20`. Its hot commits are spaced by count, so they come more often at a higher rate.

| commits/s | `fresh_ms` p50 | `fresh_ms` p99 | `ack_ms` p99 | hot commits in a run | cores, all nodes |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 3.9 (3.5-4.1) | 8.8 (7.9-10.9) | 7.3 (6.6-9.3) | 0 or 1 | 7.7 |
| 20,000 | 4.5 (4.0-4.6) | 13.2 (10.0-154) | 9.6 (8.0-98) | 1 | 10.1 |
| 30,000 | 5.1 (4.9-5.2) | 15.0 (14.1-15.9) | 11.2 (10.8-11.5) | 2 | 12.2 |
| 50,000 | 7.2 (6.4-10.5) | 36 (34-72) | 19 (17-22) | 4 | 17.5 |

In one run at 20,000, commits were up to 212 ms late. We did not trace that.

### The expensive member

The same runs at 30,000 commits/s, with the expensive member taken out of its groups, or joined by a second.

| expensive members | other groups' `fresh_ms` p99 | their own | cores, all nodes |
| --- | --- | --- | --- |
| none | 13.8 (13.6-14.5) | | 10.5 |
| one | 15.0 (14.1-15.9) | 17 (16-18) | 12.2 |
| two | 17.4 (16.6-22.0) | 26 (23-33) | 13.6 |

One costs the others 9%, within the target of 20%. Two cost them 26%, which **misses** it: the work takes three more cores.

### Losing a node

The kills came in the middle of a hot commit. The generator had six cores, and other work ran on its last two.

```sh
KILL=leader UPON='MATCH (d:Depot {id:20000}) RETURN d.open' MEASURE=24 bench/run    # or KILL=replica
KILL=leader SIGNAL=STOP MEASURE=30 bench/run
```

For the cut, each node ran in a network namespace, where the leader's packets to and from its peers were dropped and its clients'
were not. About 9,900 consoles moved each time.

| failure | all fresh after, s | must, aim | longest gap in acknowledgements | worst `fresh_ms` of consoles that stayed |
| --- | --- | --- | --- | --- |
| the leader killed | 1.6 (1.5-1.8) | 3, 1: must met | 423 (404-443) | 834 (787-1,010) |
| the replica killed | 1.7 (1.4-1.8) | 3, 1: must met | 38 (37-66) | 631 (577-704) |
| the leader paused | 3.9 (3.5-4.7) | 5, 3: must met | 815 (783-842) | not told apart |
| the leader cut off | 5.4 (4.8-6.2) | 5, 3: **missed** in two runs | 844 (834-862) | not told apart |

A node that is cut off keeps its consoles for 3 s, as the protocol says. The survivors then evaluate 9,900 groups from nothing
while they take the commits that waited, and the last late pushes come up to 3 s after that. A console that moves
[may be told that it was out of date](../docs/benchmarking.md#the-report) from up to 5 s before the failure, so these runs report a
`hot_ms` of 6 to 8 s where a hot commit fell in that span.

### Consoles for each core

40,000 consoles on three voters, at 30,000 commits/s with the hot commits taken out of the workload, for 25 s. This is at
`6a982a0`, with other work on the machine's remaining cores.

| cores, all nodes | consoles a core | `fresh_ms` p99 | within 25 |
| --- | --- | --- | --- |
| 16 | 2,500 | 8.4 (8.0-17.0) | must met |
| 8 | 5,000 | 75 (51-94) | aim **missed** |

### Memory with 1,000 consoles

In three runs of `CONSOLES=1000 MEASURE=300 bench/run`, side by side, the largest node peaked at 2.3 GiB each time. That meets
the must of 3 GiB, and misses the aim of 2.

## Other workloads

These are at `1ff2a23`. The peaks are durable commits a second on three voters with no consoles, over 8 s.

```sh
CONSOLES=0 REPLICAS=0 RATE=500000 WARMUP=5 MEASURE=8 bench/run --peak
WORKLOAD=transfers EDGES=2000000 CONSOLES=0 REPLICAS=0 RATE=800000 WARMUP=5 MEASURE=8 bench/run --peak
```

| peak | measured | must | aim |
| --- | --- | --- | --- |
| freight at 20M edges | 356,000 (355,000-409,000) | 100,000 | 300,000: met |
| transfers at 2M edges | 604,000 (501,000-610,000) | 200,000 | 560,000: met in two runs |

`WORKLOAD=social EDGES=2000000 CONSOLES=4000 WARMUP=10 MEASURE=20 bench/run`, and the same for retail, at 30,000 commits/s:

| workload | `fresh_ms` p50 | `fresh_ms` p99 | `ack_ms` p99 | worst `hot_ms` | pushes a second | the leader's cores |
| --- | --- | --- | --- | --- | --- | --- |
| social | 2.6 (2.4-3.2) | 36 (33-51) | 5.0 (4.3-7.0) | 63 (54-105) | 12,000 | 1.6 (1.4-2.1) |
| retail | 33 (18-48) | 82 (52-138) | 16 (11-21) | 119 (112-232) | 235,000 (189,000-277,000) | 5.8 (5.3-5.8) |

Retail takes nearly every core, since a commit advances about 13 views on each node. Its pushes then merge.

## Against the baseline

[The baseline](baseline.md), `b149c5cf3199`, took turns with this version under this version's generator.

```sh
EDGES=2000000 CONSOLES=4000 RATE=10000 REPLICAS=2 WARMUP=8 MEASURE=20 SEED=4 bench/run
```

| | `fresh_ms` p50 | `fresh_ms` p99 | `ack_ms` p99 | worst `hot_ms` | cores, all nodes |
| --- | --- | --- | --- | --- | --- |
| the baseline | 3.5 (3.0-3.6) | 14.9 (12.4-18.0) | 11.2 (10.1-13.2) | 29 (24-35) | 9.1 (8.6-9.4) |
| this version | 3.3 (3.1-12.4) | 9.0 (8.5-64) | 7.0 (6.6-53) | 24 (20-76) | 6.7 (6.4-7.9) |

In this version's slow run the cores waited 126 s for the host, and in the other five under 10 s. At 20M edges and 40,000
consoles the baseline collapses.

## Against other systems

`bench/peers/run --runs 3 --seconds 8` gives each system 12 cores, and the same data, queries and writes. PostgreSQL 18 stands
behind gateways that re-run every query in one snapshot. Zero is Rocicorp's 1.11.3, and Abreast is at `1ff2a23`.

| system | consoles | commits/s | p50 | p99 | hot commit | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| Zero | 100 | 1,000 | 75 (69-101) | 183 (152-248) | 278 (243-465) | 11.5 |
| PostgreSQL | 100 | 1,000 | 9.1 (9.1-9.5) | 15.1 (14.5-15.3) | 14 (12-16) | 10.7 |
| Abreast | 100 | 1,000 | 2.0 (1.9-2.2) | 3.3 (2.9-3.4) | 5 (5-6) | 1.9 |
| Zero | 1,000 | 100 | 37 (32-50) | 100 (85-108) | 277 (231-464) | 11.4 |
| Abreast | 1,000 | 100 | 4.0 (3.9-4.0) | 5.4 (5.0-5.6) | 10 (10-11) | 1.2 |
| PostgreSQL | 4,000 | 5,000 | 119 (108-120) | 178 (162-188) | 162 (160-175) | 11.2 |
| Abreast | 4,000 | 5,000 | 2.2 (2.0-2.3) | 3.5 (3.2-4.1) | 13 (12-13) | 4.5 |
| Abreast | 40,000 | 5,000 | 2.4 (2.2-3.1) | 5.0 (4.6-11.9) | 65 (64-75) | 5.5 |

At 4,000 consoles Abreast's p99 is 51 times lower than PostgreSQL's, and its hot commit 12 times quicker. With ten times the
consoles its p99 is still 36 times lower. The goal of ten times is **missed** against PostgreSQL at 100 consoles (4.6).

[The comparison is uneven](peers.md#where-the-comparison-is-uneven). Abreast waits for two of three voters, where
PostgreSQL was one node. But Abreast pipelines its writes, the gateways are our own and simple, and the queries are only those
that Zero can express. **SpacetimeDB and Convex were not run.**

## Interfaces

`EDGES=2000000 bench/interfaces/run`, and the same with 20M, at `1ff2a23`. Each cell is the range of three runs on three voters. Nodes and
clients shared 22 cores, and other work ran on the rest during the first runs.

| | 2M edges | 20M edges |
| --- | --- | --- |
| one commit: Java; JavaScript | 1.1-1.5; 1.0-1.2 | 0.8-1.2; 0.7-0.8 |
| one fresh read | 0.8-1.1; 0.6-1.0 | 0.8-1.0; 0.6-0.7 |
| 50,000 commits at once | 351-487; 687-720 | 440-474; 636-716 |
| reading 10,000 rows | 12-17; 13-16 | 12-17; 9-16 |
| reading 100,000 rows | 132-175; 106-129 | 122-149; 106-116 |
| a commit, until shown in 10,000 watched rows | 1.4-1.8; 1.5-2.7 | 1.0-1.4; 1.2-1.3 |
| the same in 100,000 | 1.4-2.0; 7.3-7.9 | 1.0-1.7; 6.9-7.3 |
| HTTP commits a second, 128 connections | 58,300-58,900 | 65,200-78,600 |
| HTTP queries a second | 89,700-96,700 | 97,100-111,200 |
| `import` of JSON Lines | 4.9-5.0 s | 24-25 s |
| `export` | 2.1-2.3 s | 7.9-8.0 s |
| `backup` | 0.8-1.0 s | 2.1-3.1 s |
| `restore` | 1.1-1.3 s | 2.6-3.4 s |
| an empty replica ready, under HTTP commits | 1.4-1.7 s | 2.1-3.0 s |
| a voter ready after `kill -9` | 2.5-3.1 s | 2.8-7.7 s |

## Elsewhere

| figures | page |
| --- | --- |
| 10 to 600 replicas on separate machines | [sizing](#sizes-that-have-run) |
| what a query costs to keep live | [views](../docs/views.md) |
| the store alone | [the store](store.md) |
| a member that every console shares | [the hot commit](hot-commit.md#a-member-that-all-share) |
| collectors and compiler settings | [the collector](collector.md) |

## Sizes that have run

| Size | Where |
| --- | --- |
| 1,000 nodes | only in a simulation of the feed's code, with no graph, consoles or CPU cost. That many machines could not be started |
| 10, 100, 300 and 600 replicas | on separate virtual machines, below |

The load was `abreast workload freight --edges 20000000 --consoles 50000 --rate 30000 --seed 1`. Each replica held 500
consoles: every hundredth of the workload, so that it had the same work at every size. `abreast bench --rate 30000
--warmup 20 --seconds 150` sent commits to the voters, and the consoles ran on [further machines](../docs/benchmarking.md#consoles-on-many-machines).
At 600 those were 30 machines of 4 cores. Each ran two processes, and each process knew ten replicas.
At 100 s, `kill -9` hit every tenth replica. At 130 s it hit the leader. The latencies include both failures.

Three voters had 4 cores each. Replicas had 1 core and 4 GiB, and had joined at most five minutes before. Traffic went
through tunnels that took about a tenth of each replica's core, and processors differed by up to a factor of two. In the run of
100, one machine's network or another's often stalled for up to a second. Each column is one run.

| | 10 replicas | 100 replicas | 300 replicas | 600 replicas | Target |
| --- | --- | --- | --- | --- | --- |
| build | cf5cf2c | 956b9a6 | 8211858 | cf5cf2c | |
| depth of the tree | 1 | 2 | 3 | 3 | |
| consoles served, with none lost and no violation | 5,000 | 50,000 | 150,000 | 300,000 | 80% of linear: met |
| pushes/s | 8,200 | 79,200 | 237,500 | 472,200 | |
| `fresh_ms` p50, p99, p999 | 13, 24, 122 | 14, 30, 175 | 15, 34, 126 | 16, 55, 265 | p99 of 100: met |
| `hot_ms` p50 | 62 | 145 | 123 | 152 | |
| `ack_ms` p50, p99 | 4.1, 10.4 | 3.7, 6.4 | 3.7, 7.2 | 4.5, 25.8 | within 1.5x: **missed** by the p99 at 600 |
| the leader's process, in cores | 0.60 | 0.61 | 0.71 | 0.60 | within 1.5x: met |
| all consoles fresh after a tenth of the replicas died | 1.3 s | 2.4 s | 2.1 s | 3.6 s | 5 s: met |
| all consoles fresh after the leader died | 0.1 s | 0.2 s | 0.3 s | 0.9 s | 5 s: met |
| share of a replica's core that receives, applies and logs commits | 5% to 9% | 4% to 13% | 5% to 13% | 5% to 16% | a third: met |
| a replica's peak resident memory | 2.0 GiB | 2.1 GiB | 2.1 GiB | 2.3 GiB | |
| all replicas ready, after starting empty at once under 30,000 commits/s | 21 s | 43 s | 68 s | 83 s | |
| copies of the graph that voters made for them | 10 | 34 | 49 | 58 | |
| `ack_ms` p99 meanwhile (at 10 and 600, over 110 s) | 23 | 11 | 14 | 63 | |

At 600, `ack_ms` p99 was 2.5 times that at 10. In the median second it was 22 ms through one stretch of 40 s, and 7 ms
outside it. The bench's own coordinator used twice its usual CPU in that stretch, and the leader no more than usual. The
cause is not established.

Of the killed replicas, 13 of 30 fed others at 300, and 12 of 60 at 600. The one killed at 10 fed none. A console that moves
may be told that it was out of date from up to 5 s before the failure, so the worst `fresh_ms` of each run is 4.2 to 6.9 s.

[The audit](../testing/audit/README.md) ran apart, on empty clusters of the same sizes.

| Replicas | Failures | Result |
| --- | --- | --- |
| 10, 100 | the same two | no breach |
| 300 | the same two | stopped after its first 21 checks, which found no breach |
| 600, with clients on the voters and 21 replicas | none | one check failed. Seconds after the cluster started, three faulty commits got `unknown_outcome` in place of `bad_value`, as their replicas changed parents |

A tree of 1,000 replicas is no deeper than one of 600. The time until all are fresh has the least room to grow: it ends
only when no console at all is late, and more machines mean more stalls.

An idle replica has under 30 threads, and uses about 0.5% of a core.

## The fault suite

One run each, on virtual machines whose speed varies twofold. Unless a row says otherwise, 3 voters, 2 replicas and the suite
share 8 cores, at `--rate 10000 --consoles 4000`. [The journal](fault-suite.md) names the commits.

| run | result |
| --- | --- |
| `--minutes 30`: 136 faults, 18.6M commits, 57.2M pushes | every promise held |
| `--voters 5 --rate 5000 --consoles 2000 --minutes 20`: 82 faults | every promise held |
| `load` for 30 minutes on separate machines, with one-core voters: 35 partitions, pauses, kills and power cuts | every promise held. Over five power cuts of all voters, a writer paused for up to 23 s. After other faults that left a majority, a console was out of date for up to 8.6 s |
| `--faults stall --overload-seconds 600`, one replica | every promise held. The largest node held 1.05 GiB, which rose by 19 MiB in the last 6 minutes |
| `--faults surge --rate 25000 --consoles 1000 --overload-seconds 600`, on 3 voters that share 2 cores | every promise held. They took 65,000 of the 250,000 commits/s offered. The largest held 1.6 GiB, which rose by 70 MiB in the last 6 minutes. No client waited 5 s |
| the same on a slower machine, with a node's default heap in place of the suite's 1 GiB | every promise held. They took 44,000. The largest held 2.6 GiB, which rose by 66 MiB in the last 6 minutes. A writer waited 22 s |

The longest wait of any client in the first of these runs, as the range over each fault's six strikes:

| fault | a writer paused, s | a console was out of date, s |
| --- | --- | --- |
| `kill-leader` | 0.2-0.7 | 1.6-4.0 |
| `pause-leader`, `pause-any` | up to 2.6 | 1.2-4.9 |
| `cut-replica`, `cut-one-link` | up to 2.2 | 0.8-7.7 |
| `cut-leader`, `cut-one-way` | 1.8-3.5 | 4.1-5.8 |
| `kill-all` | 7.0-9.2 | 11.4-13.1 |
