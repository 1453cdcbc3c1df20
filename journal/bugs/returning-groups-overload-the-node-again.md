# Groups that were forced to resync overload their node again

## Who found it

A model, in [the runs of 0.9.0](../figures-0.9.0.md).

## How it showed

A workload of rankings by busy counters collapsed on four nodes, which shed 24,957 consoles. No wrong push was seen.

## Cause

A node lets groups back in once it has caught up. If the load is still there, they make it late again.

## Fix

**None; it is still a known issue.** Several attempts [made such rankings cheaper](../busy-keys.md), and [a node's limit](../room.md) falls with each group that it sheds. Neither ends the cycle while the overload lasts.

## Test

A script showed it until [nodes began to delay groups before ending them](../delay-before-shedding.md#groups-that-return). `RoomTest` checks that a node whose lag follows its groups settles, and ends no more.
