# One new label ran every voter out of memory

## Who found it
A tester, a model, on a real node before the release. Another had noticed that a constraint's indexes don't count in the graph's size.

## How it showed
`Featured` had four unique properties, and a graph near its limit of 310 MiB had 3.4M `Item` vertices with ids of 36 characters. After `SET i:Featured` on one item,
a voter under `ulimit -d` of 1,300 MiB died at the next commit, and again at its restart. One key of two properties took 177 MiB for 2.7M vertices, and had been admitted as 31.

## Cause
A key of several properties, or one under a second label, borrowed the index of groups. That has an entry for every vertex of the first label, with its id in it, whether or not it has the label or the key.

Growth by ordinary commits was never the danger: a voter lowers the limit by what its graph really takes. With 8 and with 100 such indexes, it ended in `graph_full`.

## Fix
Such an index files four bytes of a hash of all its fields, and leaves out a vertex that lacks any. No outcome or format depends on it.

## Test
`ConstraintsTest.verticesWithoutTheLabelTakeNoRoomInItsIndex` and `aKeyOfSeveralPropertiesTakesAboutTheRoomThatItIsAdmittedFor`.
