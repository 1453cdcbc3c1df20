# Unused views shut out new ones

A view stays for 30 s after its last group. Such views went early only once the node's memory was full, and then only 256 in each tick. Until then new groups and modifies
got `overloaded`, though nobody used most of that memory. Redefining every name doubles a node's views within seconds, and changing panels fills it steadily.

Unused views now go in every turn of the coordinator while memory is over five eighths full. `FullNodeTest.viewsThatNobodyUsesMakeWayForNewOnes` checks it.
