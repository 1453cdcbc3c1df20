# The bounds of commits and links

Most crashes of 0.9.0 were a count times a size that nothing metered. This lists the caches, queues, links and buffers that `node/replication` and
`core/graph` gained between 0.7.0 and 0.9.2, with the older ones that the same bugs concerned. A model took the list from the fields in the difference
between the two, and read their bounds from the code. Release 0.9.2 added or changed those in **bold**.

A fraction is one of the heap's limit. A bound stops more only once it has been reached, so one item of any size gets through.

## Between nodes

| What | Bound | When it is reached |
| --- | --- | --- |
| **`RequestQueue`** | the pending room and 32 MiB. It was 128 MiB, and has no test | `overloaded` |
| **`Forwarder`: pending commits, with those given up that a link still holds** | 1/32, from 20 to 64 MiB, and 65,536 commits. Commits of up to 64 KiB always have 4 MiB | `overloaded` |
| **`Forwarder`: long messages that are arriving** | the same room | a link that is too slow is closed, or else `overloaded` |
| **`Child`: unsent outcomes** | 1/128 for each, and 1/8 for all | `overloaded`, and then the fullest link is closed |
| **`Child`: unsent blocks** | 1/128, within 8 MiB of credit | they wait in the ring |
| **one message of outcomes** | a batch or a flight ends at 256 commits, of 16 kB each | another is begun |
| `BlockRing` | at most 1/8, outside the heap | the oldest blocks go |
| `CopyOut` | three copies with 8 MiB of credit each | it waits |
| `SocketLink` | its senders' bounds, and 256 MiB as a last resort | it is closed |
| `AppendWindow`; `LongEntries` | 1/16; weak references | one append at a time for each follower |
| `ClusterNews`, `Placer` | six summaries of 1,024 offers | the oldest goes |

## On the leader

| What | Bound | When it is reached |
| --- | --- | --- |
| `Sequencer` and `Plan`: commits as they were sent | the pending room and 32 MiB, and 100,000 commits | `overloaded` |
| `Plan`: settled commits; `Batcher`: unapplied entries | 8 MiB; 1/64 | the line waits |
| **`Runner`: rulings that have yet to be settled** | 1/32 | a commit runs at its turn |
| **`Pending`, `WriteLog`, `Forecast`, `Overlay`: decoded changes** | 1/32, and 128 KiB of the log for applied commits | later queries wait for the log |
| **`Pending`: commits that have passed a long run** | 1/32 | they are forgotten, and it runs again |
| `WriteLog`, `Forecast`: keys | fixed arrays, of about 9 MiB together | a second run |
| `RecentPuts` | 1/32 | a second run |
| `Draft`, `Layer`, `LayerOrder`, `RangeById`, `SpanRead` | the run's budget: 1/32 for each of up to eight short runs, and 1/4 for the one long run | a long run, or `too_expensive` |
| `Footprint`, `Claim`; `Slice` | 262,144 keys; 128 changes | the run rests on all the data; the overlay serves |
| `Buffers` | 64 KiB for each thread between commits | they are dropped |
| `Breaches`; `Shedding` | 4,096 ids; 10,000 writers | they forget |
| **`GuardConsole`: rows and parameters** | 1/16, and 64 KiB for each of 64 commits | `overloaded` |
| **policies in the caches of queries** | a character for every 32 bytes of heap | their queries are checked again |

## In the graph and its files

| What | Bound | When it is reached |
| --- | --- | --- |
| **`Scratch`, `Cursor`: room for properties** | 16 KiB for each view | it is held weakly |
| `LongValues` | 1/256 | it is emptied |
| `RetiredNames`; `DefinitionHistory` | 1/16; 1/32 | the oldest go |
| `IndexBuild`, `IndexRun` | 1/16 for all builds | a run is added to its index |
| **`EntrySweep`** | steps, which now count a long value's length | the slice ends |
| `Moves`, `IndexUpkeep` | moves lie outside the heap, and the subjects have a share of it | subjects are forgotten |
| `StepCheck`, `Claims` | a share of the heap, and 65,536 remembered elements | it takes several passes |
| `DigestTrail`, `TrailProbes`, `TrailSearch` | 1/3, while a voter starts | the search ends |
| `Constraints`, `Triggers`; `QueryIndexes` | 1,000 constraints; 256 indexes | `too_large`; a scan |
| `BlockKeys` | one block's writers, and 1 MiB between blocks | it is released |
| **`ReplicaFiles`: unwritten blocks**; `BlockBacklog` | 1/8; 1/32 | a checkpoint makes up for them |
| `BlockLog`: unflushed blocks; `Ancestry` | 256 KiB; eight stretches of 256 KiB | a flush; a stretch is lost |
| `Disk`: the JDK's native copy for each thread | 1 MiB, now for reads too | another call |

## What is left

These come from reading, and none was shown on a node.

- The shares add up to more than a heap. They rely on not all being full at once.
- A slice of an index that the log pays for counts vertices, whatever the length of their values.
- `RangeById` pays for a long value only after it has decoded it, so one list of millions of strings is not held to the run's memory.
- A push of a long guard is decoded whole before its rows are dropped or packed. Only one is decoded at a time.
- The outcomes of commits that came together wait for the last of them. Only the room for results in `RetryTable` bounds them.
