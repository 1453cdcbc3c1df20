# Longer gaps on crowded cores

Every log entry wakes the threads of every stage on every node. With entries 1 ms apart, applying, the feed and Raft's network took [4.0 cores of the rig](figures-with-churn.md), where the large batches of a cluster
that had fallen behind took 2.8. [An earlier trial](commit-cost.md#options) saved 1.2 to 1.3 cores with entries 2 ms apart, and was not kept because it slowed an idle cluster too.

## What we built

The gap now follows the share of the leader's cores that are in use, by any program. It is 1 ms up to a half, and grows evenly to 5 ms at four fifths. The gap between the commits that a node forwards grows alike, from 0.25 to 1.25 ms.
A lone commit still waits for nothing, and a leader with idle cores does what it did.

Writers that each await an answer would lose most of their rate to such a gap. So a pause of half the gap ends it. After gaps with pauses in them, up to 32 entries go at the short gap before the next long one is tried.

## What it gains

One voter had four cores, which other programs kept full at the lowest priority. **The rule was switched on and off every 5 s in one run,** and each cell has three periods. Nothing here ran on the whole rig.

| Rule, as in the next table | Workload | Cores, off | On | Turns of threads a second, off | On | `ack_ms` p99, off | On |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| first | payments, 8,000 commits/s | 1.79 | 1.54 | 14,700 | 11,400 | 8.3 | 10.0 |
| | control room, 3,750 | 1.67 | 1.43 | 16,000 | 12,700 | 10.3 | 13.2 |
| second | payments | 1.70 | 1.50 | 14,200 | 11,000 | 9.7 | 8.6 |
| | control room | 1.43 | 1.25 | 17,200 | 12,300 | 10.8 | 16.8 |
| **third** | payments | 1.35 | 1.20 | 16,400 | 10,900 | 9.9 | 11.2 |
| | control room | 1.31 | 1.20 | 18,400 | 12,900 | 8.4 | 10.5 |

That is 8 to 14% of the CPU for about 2 ms. Up to 0.04 cores of a difference is the compiler's, and single periods overlap in two of the runs. The log and applying gain most, and the sockets under a tenth.

The ack's p99 is the median of those of single seconds.

## Writers that await answers

Sixteen commits were in flight at a time, on payments, with the same switching. Each row is one run.

| The wait ends | Commits/s, off | On |
| --- | ---: | ---: |
| after a pause of half the gap | 6,966 | 5,372 |
| and gaps that end so are followed by short ones | 7,993 | 6,247 |
| **and so are gaps with a pause of a third of their length** | 6,776 | 5,904 |

**Such writers still lose an eighth of their rate while the leader's cores are crowded.** The second rule did nothing, since the answers took so long that the next commits came late, and the gap ran to its end.

## What failed

- Three voters and a replica on three or four cores showed no gain: 2.9 cores against 2.8 in the control room, 2.8 against 2.7 on payments, and 2.90 against 2.94 with switching.
  Those cores were full, and a commit took 15 ms or more. Entries then wait for a place in flight, which already spaces them about as far.
- Our first rule ended the wait after a pause of 1 ms. One voter and two replicas then took 2.4 cores against 2.5, twice. Crowded cores make such pauses in any stream.
- A one-core replica that asked for its blocks 25 ms apart, in place of 10, used the same CPU for applying and views. Its fixed costs were already small.

## Taken out again

On the rig, the one steady control-room run of each build had equal cores, 18.9 with the longer gaps against 19.0. The p50 of a push was 19.8 ms against 12.7, and that of an acknowledgement 12.7 against 7.6.
The builds differed in more than this, so that is no proof. But the change showed no gain where it was meant to, so it is only in the history, at `9d8d0349`.
