# Stalled consoles kept old results until the node died

## Who found it
The tester of staying up, a model.

## How it showed
Consoles on one shared list of 50,000 rows stopped reading one after another, while a write kept rewriting the list. About 30 filled a heap of 512 MiB.

## Cause
A cursor kept the version that its console was last sent, and nothing counted that once the view had moved on. The same was true of consoles with
a long `every_ms`, of pushes that were encoded but could not be sent, and of the old results of shared parts in a group's last cut.

## Fix
`Arrears` knows what each waiting group keeps. When that may be more than its room, it counts the tree nodes that no current result shares, and the
groups that have waited longest let go. Their next delta has the members concerned whole. A cut no longer holds parts.

A time limit, or a charge of each version's full size, would be simpler. Either would send whole results to slow consoles whose old versions differ by a few rows.

## Test
`HeapAccountTest`, scene `STALLED_CONSOLES`, `THROTTLED_CONSOLES` and `UNSENT_SNAPSHOTS`. `FullNodeTest` checks the pushes that follow.

## Cost
A console that lost its old rows gets whole members, and `too_large` if those pass the limit of a push. The count runs on a worker, with pauses of up to a second. Not measured.
