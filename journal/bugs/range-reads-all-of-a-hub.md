# A view of a range read all that leads to a hub, at each write to the hub

## Who found it

A tester of chains, a model, by reading. No release had it.

## How it showed

200 views of `MATCH (l:Load {owner: $a})-[:AT]->(d:Depot) RETURN l.ref, d.stock` had 3 of each depot's 600 loads. Then 300 writes to
depots took 19 s of CPU, against 5.6 s in release 0.7.0. A range of `l.eta` did as badly.

## Cause

A chain keeps no ways, so it walks back from the depot. Where its first element is a vertex, it has to read each load to tell
whether that is the view's. It gave up only if one walk cost more than eight edges for each of the view's ways to all depots.

## Fix

That allowance now holds for what all its walks have wasted. The view then starts over and keeps its rows. The same writes take 6.1 s.

## Test

`ChainTest`, the view of a range.

## Cost

Such a view is evaluated twice, and keeps its rows as it did in 0.7.0.
