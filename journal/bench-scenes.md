# Measuring a control room as it really runs

The target came to include named Cypher writes, tokens, TLS, 4,000 changed panels and 400 replaced consoles a second. The bench could do only names
for queries, and `bench/run` timed one built-in workload after loading it afresh, which takes 428 s at 200M edges. An overloaded run could go on
for a quarter of an hour and print nothing. The options below were weighed by estimate unless a figure is given.

## What a panel changes to

A workload folder says nothing of which parameters are valid.

| option | why not |
| --- | --- |
| a fourth file, with the changes | no existing folder has one |
| one parameter from another console | a depot of one region with a goal in another gives an empty panel, which is cheaper than a real one |
| all of another console's parameters, for good | after a minute most panels have been drawn with replacement, so more views are shared and the load falls |
| **all of another console's parameters, then its own again** | chosen: the mix of views stays the same however long the run is |

The borrowed view may exist on the node already, for one change in four or so on four nodes. A node that kept views after their last console left would also
make the way back cheap. For the same reason a replacing console goes to the next node.

The push that carries out a `modify` has the previous push + 1 as `first`, which may be 5 s old. Counting it in `fresh_ms` would have measured the heartbeat,
so it has a figure of its own. Drawing checks by console would seldom meet such a push, so up to a third of the checks go to them.

## Named writes

Naming at run time needs a scan of the whole file before the first commit, and then a parse of each line, which the generator otherwise avoids. So `name-writes` makes a copy
once. In a control room that was written in Cypher, 180,175 of 200,000 commits became calls of 10 names, and the rest were plain changes to begin with.

Plain changes are not translated into Cypher. `MERGE` can't name an edge's key, and a `MATCH` that finds nothing commits where a `link` is refused, so the copy would be another workload.

## Kept graphs

A cluster's folders are tied to its ports and hold the graph once for each node. A backup is one file, and every later build restores it, so two builds can start from the
same bytes. The cost is that the other nodes copy the graph at each start.

## TLS in the generator

One process makes the handshakes of up to 19,000 machines. With 100 replacements a second, the generator used 0.72 cores on the JDK's TLS, 0.57 on BoringSSL, and 0.32 with no
replacements. Those are single runs of 10 s, with cold code, on a machine whose load average was near 100. BoringSSL was kept, with resumption off, since consoles
on different machines share no sessions. The nodes have since [taken it up too](cut-to-wire.md).

Warm, and at a load average of 140, a connection still cost the socket thread 1.3 ms. At that price 40,000 need 52 s of processor time, or 6.5 s on eight cores. **So under TLS, the
generator may be what limits `connect_all_s`.** It has not been measured on a quiet machine.

## Runs that collapse

Every wait in the bench gave up only after a time with no progress, and a cluster that answers 1,000 of 30,000 commits a second always makes some. `--patience` bounds each stage.
The first such run showed 0 commits/s, since all of its answers were to the warm-up's commits. The line now counts the answers that came in the measured time, which were 1,639 a second.

## A wrong guess

A console with a change under way counts as behind, so that the run waits for its push. That made one which moved to another node ask for a last revision that was not yet known, and four were lost
with `bad_request` in the first trial.
