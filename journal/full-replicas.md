# Full replicas, not shards

## The problem

More nodes must serve more consoles, and each console's group must be exact at one revision. A group's members
cross the graph freely: a two-hop reroute goes from a dispatcher's loads to any depot.

## The options

| Option | What a push costs | What limits it | Built |
| --- | --- | --- | --- |
| Shard the graph, and join across nodes | a barrier over every shard that a member touches, and a network hop for each hop of a query | the slowest shard, on every push | no |
| Keep the graph on a few nodes, and views on many | a remote read for each key that a view looks up | the storage nodes, whose work grows with the consoles | no |
| The whole graph on every node | nothing beyond the node | one node's memory, and one core to apply every commit | yes |

Only the last was built, so the first two rows are reasoning and not measurement. The choice rested on two
prices being low enough, and those were measured.

| Price of a full copy, freight at 20M edges | Measured |
| --- | --- |
| a checkpoint, which is what a new replica copies | 485 MB |
| a replica's memory, just loaded; after 45 s at 30,000 commits/s with 500 consoles | 0.9 GiB; 1.7 GiB |
| the feed at 30,000 commits/s | about 2.3 MB/s |
| receiving, applying and logging those commits | 17% of a core |

These come from one run on a busy shared machine. [Sizing](../docs/sizing.md) has the figures from separate machines.

## What follows from it

- Any node resumes any console, so a failure moves sockets and never data.
- A replica needs no durability. It logs blocks without syncing them, and whatever it loses comes from a parent. What
  it loads from disk is served only after a parent has found the same digest at the same revision.
- Adding nodes never adds write capacity, and every node pays for every commit. On one core that is the largest fixed
  cost: applying a commit, and probing the index of views with its keys.

## A wrong guess

The first plan had a replica keep only checkpoints. A parent's ring of blocks lasts about a minute at full rate in a
1 GiB heap, so a checkpoint would have had to be younger than that to be of use after a restart: half a gigabyte
written every half minute, on one core. The block log costs under 1% of a core, and makes checkpoints rare.
