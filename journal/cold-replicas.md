# A cheaper one-core replica, and a cold one

The goals were 4,000 consoles on a core of its own at a `fresh_ms` p99 of 100 ms, and that a cold replica should not keep a crowd waiting for a minute. **Both are still missed.**

All runs had freight at 20M edges and 30,000 commits a second, on a machine that other work kept full. Two replicas ran side by side, each on its own core and with the same consoles, so only the pairs compare.

## Where the core goes

These are percentages of the core with 4,000 consoles, 20 to 40 s after the load began.

| Consoles | Routing and views | Sockets | Applying | Collector | Compiler | Log, feed, checkpoints and the rest | `fresh_ms` p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| the first 4,000 of 40,000, which share more views | 20 | 18 | 12 | 7 | 3 | 8 | 159 over 20 s, and 67 over 12 s |
| 4,000 drawn at random | 26 | 22 | 13 | 11 | 4 | 10 | 1,403 |

The p99 is of both replicas of a pair. Half of the sockets' share is the kernel's `send`, and a third of routing walks relays for every change, however few consoles there are. The p99 is set by the hot commits. With a seventh of the core
to spare, one takes over a second, and ordinary pushes of the groups that it wakes wait with it.

| Tried | Result | |
| --- | --- | --- |
| Rehearsing on after becoming ready | all 30 rounds in 86 s, in place of one. In the first 20 s of load the compiler then took 8% of the core in place of 18, and the node 73% in place of 82 | Kept |
| Encoding a batch of blocks, and the summary, once for all children | one copy in place of ten. It was not timed by itself | Kept |
| G1 without refining cards beside the node | the collector took 6% in place of 11, but its pauses were 26 ms in place of 20. With a young generation of 48 MiB it was 3% in place of 7, with pauses of 22 ms in place of 11 | Not kept |
| Blocks 25 ms apart, in the same run | no change in applying or views | Not kept |

The longer rehearsal only helps a replica that has a minute before its first client. It counts as busy meanwhile, so other nodes hand it no consoles until then, though new ones may come.

## A crowd at a cold replica

A replica that had just become ready, and was applying the load, got 1,026 consoles at once. A loop took 30% of its core, as a tunnel and a host do on a small virtual machine.
Applying, routing and the compiler left about 12% for the slow lane. The first evaluations need some 4 s of CPU, so 35 s is the least that this share allows.

| Build, with one figure for each replica | Consoles that had a snapshot after 45 s |
| --- | --- |
| before evaluations ended in turn | 145. With the first compiler alone, 27 |
| **as it is** | all after 42 s, though 143 were ended on the way; 226 |
| fewer evaluations begin while long ones wait | 849; 109 |
| and the slow lane keeps its priority | all after 29 s; with the compiler's lowered too, all after 33 s |
| none begins while eight long ones wait | 759 |
| and the slow lane keeps its priority | 675; 508; 413 |
| none begins while two wait | 725; with four times the recent changes kept, 565 and 372 |
| only four times the recent changes kept | all after 41 s |

The replicas of one pair differed as much as the builds did, so we kept none of these.

We first blamed the compiler, then the priorities, and then an index. **A profile of two stalled replicas showed the [scan of history](bugs/moved-consoles-wait-for-old-history.md) again,** with two thirds of the slow lane.
Nearly three quarters of that walked lists of old versions, for the relays of busy vertices. The recent changes of a 4 GiB machine reach back about a second, by our estimate. An evaluation that ends later needs a scan, whose slices make the next evaluations later still.
A scan's cost is estimated from its length alone, though it grows with its age as it runs. The likeliest cure is a scan that counts the old versions it reads, and gives up when starting over is cheaper.
