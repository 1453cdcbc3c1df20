# A write behind a chain was tested for every view of its source

## Who found it

A tester of chains, a model, by reading. No release had it.

## How it showed

With 300 views of `MATCH (l:Load)-[:ON]->(t:Truck) WHERE l.ref CONTAINS $q RETURN l.ref, t.lat`, 2,000 writes to `t.lat` asked
600,000 sieves. Release 0.7.0 asked 530. It was the same behind a shared vertex or a shared value.

## Cause

A chain reports a change further on under the keys of its head's source. All views with that source watch those keys, and only a
region tells them apart without asking each.

## Fix

A first evaluation counts the elements that a view's own tests reject. Past eight for each match, it starts over with the chain
broken after that step, and so keeps and watches the few rows that pass. It notices after about 32 elements. Behind a ranking, the
shortlist's pass counts them too, until it has a bound.

A rule in the plan was the other choice. It can't tell `state <> 'done'`, which passes most rows and should stay in a chain, from a search.

## Test

`ChainTest`, the view that wants few of its source's elements.

## Cost

A view whose source was small at its last evaluation keeps its chain until the next.
