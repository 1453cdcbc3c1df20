# Against Zero and PostgreSQL

The aim was a tenth of the better peer's p99, and ten times its consoles at equal latency. Two peers can
be installed from public packages: Rocicorp Zero 1.11.3, and PostgreSQL 18 behind gateways of our own
that re-run every query in one snapshot. **SpacetimeDB and Convex were not run**, so nothing here says
that Abreast is the fastest product.

## Figures

`bench/peers/run --seconds 8`, on an otherwise idle 32-core AMD EPYC virtual machine. The servers had 12
cores, and the writer and consoles the other 20. Each cell is the median and range of three runs on fresh
servers, with 8 s of warm-up. Times are in ms, from when a write was due. The [figures of 0.2.0](figures-0.2.0.md#against-other-systems) are apart;
these are the first, of version 0.1.0. `hot` is the worst of three
writes that each reach 60% of the consoles. Every system kept up with its rate of writes, and none tore.

| system | consoles | commits/s | p50 | p99 | hot | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| Zero | 100 | 1,000 | 1,593 (414-4,031) | 2,479 (1,260-5,537) | 4,666 (1,116-5,958) | 11.8 |
| PostgreSQL | 100 | 1,000 | 16.9 (15.2-17.9) | 27.3 (25.2-28.5) | 26 (23-50) | 10.8 |
| Abreast | 100 | 1,000 | 2.2 | 6.2 (5.5-6.5) | 7 (6-7) | 2.9 |
| Zero | 1,000 | 100 | 176 (172-217) | 1,343 (1,272-3,872) | 3,280 (1,571-5,319) | 11.4 |
| Abreast | 1,000 | 100 | 3.7 (3.5-4.4) | 9.6 (8.6-11.0) | 13 (11-13) | 1.3 |
| PostgreSQL | 4,000 | 5,000 | 170 (156-183) | 261 (247-279) | 243 (236-277) | 11.4 |
| Abreast | 4,000 | 5,000 | 3.2 (3.1-3.6) | 9.5 (8.1-11.5) | 30 (19-49) | 5.9 |
| Abreast | 40,000 | 5,000 | 3.9 (3.1-4.1) | 16.0 (12.6-16.2) | 109 (107-148) | 6.4 |

Abreast was at c03bf19 for its first row, and at 842f58d for the others, which ran on a second machine
of the same kind.

- At 4,000 consoles Abreast's p99 is 27 times lower than PostgreSQL's. With ten times the consoles, on ten
  times the data, it is still 16 times lower.
- At 100 consoles it is only 4.4 times lower, which misses the aim. Re-running 500 small queries takes
  little time, and Abreast's own p50 there is 2.2 ms, a quorum's fsync included.
- The hot write is 8 times quicker at 4,000 consoles, which also misses a tenth.
- Zero was saturated in both of its cases, so its figures mostly tell how long the run was. An earlier
  single run on another machine had it just keeping up at both, with a p99 of 138 to 324 ms and of 103 to
  204 ms. Those are the kinder figures to compare with: 22 and 11 times Abreast's, at the least. Why it did
  worse here is not known. PostgreSQL's p99 at 4,000 consoles was lower there too, at 183 to 206 ms,
  which is 19 times Abreast's.

Version 0.2.0 ran on a quieter host, where every system was quicker and Zero kept up. Abreast's lead at 4,000 consoles
grew from 27 to 51 times. At 100 consoles it stayed at 4.6: a tenth of PostgreSQL's 15 ms is less than Abreast's own
median. One voter alone had a median of 1.7 ms there against 2.3 for three, so the quorum is not what stands in the way.

[The figures of 0.11.1](figures-0.11.1.md#against-other-systems) repeat the comparison.

## Where the comparison is uneven

In the peers' favour:
- Abreast ran three voters on the 12 cores, and acknowledged after two had called fsync. PostgreSQL was one
  node with no replica, and Zero's client-view database did not commit synchronously.
- The queries are those that Zero can express: "late" and "over capacity" are stored flags, and the two-hop
  query is not ranked.
- PostgreSQL's consoles parse only two of their five results. Abreast's parse every push.

In Abreast's favour:
- Its writes go down one pipelined connection, and the writer tells it a load's old truck, under a guard.
  PostgreSQL gets 48 connections and one transaction at a time on each, and looks that up under a row lock.
- The PostgreSQL gateway is ours, and simple. One that re-ran only the queries whose keys had changed would be faster.
- Zero was left at ten sync workers and on sync protocol 51. In the earlier runs, 53 was better at 100 consoles
  and worse at 1,000.

For both: consoles speak the wire protocols, with no client library. A p99 rests on 1,600 probe writes, or
400 at 100 commits a second. The check for tearing is one invariant, not a comparison with reads. The
consoles are Node processes, whose own time is part of `hot`, most of all at 40,000. Failover was not compared.

## Why probes

The peers have no `first`. Timing the rows that the traffic writes would leave out every write that a later
one replaced before it was shown, which is most writes to a hot row in a slow system. So some of the
writes go to rows that nothing else touches, and one that never shows counts as infinitely late.
