# A thousand nodes

## The question

Does the feed's tree hold with 1,000 machines, nearly all of them one-core replicas? The load is freight at 20M edges, 30,000 commits a second and 200 consoles on each core, which the product places from three addresses.
The must is a `fresh_ms` p99 of 150 ms, and all consoles fresh 10 s after a tenth of the replicas are lost at once.

One machine can't answer it. It has the memory for about 40 small replicas, and the cores to apply that load on fewer. The simulation has 1,000 nodes, but charges nothing for CPU or bytes.
Only many machines show what three hops of full one-core relays add, what a thousand empty replicas do to their few sources, and whether hints spread 200,000 consoles.
A cluster of nine machines comes first, only to try the scripts.
