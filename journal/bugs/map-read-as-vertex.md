# Java read a returned map as a vertex

## Who found it

An earlier round's review, by a model. The manual admitted it.

## How it showed

`RETURN {label: 'Truck', id: 17, properties: {}}` gave a `Vertex`, and likewise for an edge and a path.

## Cause

The reader went by the set of fields alone.

## Fix

Nodes have always sent a map with sorted keys, and a vertex, an edge or a path with a first key that isn't the least. The reader now looks at the first key. No new marker is needed, so this also works with older nodes, and the stored results of commits keep their bytes.

## Test

`ResponseJsonTest.aMapWithTheFieldsOfAVertexAnEdgeOrAPathStaysAMap`.

## Cost

None. The order of those fields is now part of the protocol.
