# A thousand nodes

## The question

Does the feed's tree hold with 1,000 machines, nearly all of them one-core replicas? The load is freight at 20M edges, 30,000 commits a second and 200 consoles on each core, which the product places from three addresses.
The must is a `fresh_ms` p99 of 150 ms, and all consoles fresh 10 s after a tenth of the replicas are lost at once.

One machine can't answer it. It has the memory for about 40 small replicas, and the cores to apply that load on fewer. The simulation has 1,000 nodes, but charges nothing for CPU or bytes.
Only many machines show what three hops of full one-core relays add, what a thousand empty replicas do to their few sources, and whether hints spread 200,000 consoles.
A cluster of nine machines comes first, only to try the scripts.

## On one machine

Three voters and 30 replicas shared four busy cores, with a fan-out of two, so that 12 replicas were three hops down. The graph had 100,000 edges, and 660 consoles were placed from the voters' addresses. Neither run had a violation or lost a console.

| Commits/s | All ready from empty | `fresh_ms` p50, p99 | Three relays killed at once |
| ---: | --- | --- | --- |
| 300 | 50 s | 217, 1,751, with a build on the same cores | the kill came after the run had ended, by a fault of our script |
| 60 | 42 s | 44, 296 | six replicas changed parents, and the 68 consoles that moved were all fresh after 2.2 s |

Reading the code showed four costs that grow with the cluster. Three are now gone: each node encoded the summary once for each child, a voter walked all newcomers at each search for a parent, and each greeting sorted all nodes.
The summary itself still has an offer for each of up to 1,024 nodes, and every node decodes it and works out the shares twice a second.
