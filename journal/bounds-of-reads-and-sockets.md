# The bounds of reads and sockets

This lists the caches, queues and buffers that `view`, `live` and `server` have gained since 0.7.0. They were found by searching the changes for fields
that hold collections, and their bounds were read from the code. Only those with a link were tried on a running node.
Commits, guards and the links between nodes have [their own list](bounds-of-commits-and-links.md).

## Bounded in 0.9.2

| What | Bound |
| --- | --- |
| the client port's direct buffers | [one account](bugs/crowd-uses-up-all-buffers.md) of three eighths of the heap's size |
| a plan's edge types | [once for each hop of a pattern](bugs/chain-of-many-types-ends-the-node.md), and counted in the plan's size |
| the table that stands in for an index | [three quarters of the room that its view has left](bugs/search-before-its-index-never-ends.md), past which it is given up |
| `Name.RECENT` and `Measure.RECENT` | 4,096 and 16,384 entries. They kept a query's names of any length, and now only short ones. `LongNamesTest` shows it |

## Kept by a node or a thread

| What | Bound |
| --- | --- |
| `Shapes` | 1,024 shapes and 2^20 characters of text |
| `PlannedShapes` | a quarter of one view's memory, besides the plans that views run, which count as views' memory |
| `Masks` | 65,535 longs |
| `Backlinks` | 256 lists of up to 2^20 edges, held weakly |
| a thread's `Run` | 64 queues of 1,024 slots, and 8 buffers of 16 KiB |
| a thread's `SiftingFrame` | the slots of the widest sieve, with no values between uses |
| `Memo` | 64 values of up to 64 steps each, for one advance |
| a `LeewaySearch` | 512 rows and 64 KiB |
| `Sweeper`'s idle routers | one for each thread that has routed at the same time, with a slice of about 2,048 events |
| `YoungWatches` | the new watches of views, until the sweeps under way are taken |
| `Frontier.batchEnds` | a fixed number of pairs of longs |
| `Room`'s tallies and states | half a second and two seconds of them |
| `Views.goneByName` | one entry for each defined name |
| `Arrears` | half of the room that views leave, or an eighth of their limit if that is more |
| `UpgradeCheck` | 2^18 characters of text |
| `CommitEncoder.LAST_CLAIMS` | one caller for each thread |

## In step with something that is limited

| What | Bound |
| --- | --- |
| tables on a view's `Shelf` | counted as the view's memory |
| `Post` | a group's mailbox is posted again only once it has been emptied |
| `Modifies` | 1,024 for each group |
| `NoticeQuota` | one entry for each group that was told since its socket last drained |
| `Silences` and `MessageMemory.bytesByChannel` | one entry for each connection |

## Weak or not traced

- `Shapes` charges for a query's text, though its rewritten tree may have up to 3,000 parts. No short text with such a tree is known.
- `RowQueue` counts only long values as memory, and relies on queues being short.
- `Backlinks` builds a list of up to 16 MiB, which no account counts while a thread holds it.
- `Planner.collections` finds the lists and maps of open views by `hashCode()`, so parameters that collide make opening a view slower.
- The queues of `Crew`, `Bursts`, `Deferrals`, `Alarms`, `Returns` and `Coordinator` have no limit of their own. They hold views, groups or requests, which are limited where they are admitted, but it was not traced that each is queued only once.
- The working sets of single operators, such as `Suspects`, `KeyBlocks` and `NegativeWays`, and the unfed bytes of `HttpReads`, were not traced.
