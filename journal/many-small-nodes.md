# Many small nodes

Processes on one machine leave two questions open. Does a one-core machine, which also pays for its network and its host, hold 1,000 consoles at 20M edges and 30,000 commits/s?
And what is the p99 when the voters don't share a disk? The must is a `fresh_ms` p99 of 100 with no unexplained move, and the aim is 50.
Ten replicas can answer both. A hundred add the tree's second level, and only if those hold is its third level worth 1,000 machines.

A second cluster of 100 asks whether consoles that move to a busy one-core machine still wait a minute, once first evaluations may start over in place of a scan.
