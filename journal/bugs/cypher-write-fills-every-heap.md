# One Cypher write filled the heap of every voter

## Who found it

The tester of what a commit does, a model.

## How it showed

A commit of 0.5 MB that built a list of maps for each row ended all voters, and ended them again at each restart. So did a cross product, a listing of long ids, and 13 MB of plain puts beside one small statement.

## Cause

The budget counted only time. Plain changes beside a statement were all kept as objects.

## Fix

Beside its steps, a commit's budget counts the bytes that its queries make, by fixed estimates, up to a quarter of the smallest voter's heap. Parameters, listings, stored lists, `split()` and `range()` are checked before they are built. Running out of memory uses up the steps too, so the outcome does not depend on which a voter meets first in a listing of its own order. Resolved changes are encoded as they come, so the plain puts now commit.

## Test

`QueryMemoryTest` runs eleven such statements, and checks the refusal and the bytes that were really allocated. It also checks that ordinary bulk work fits a heap of 64 MiB.

## Cost

It takes effect at feature level 3. Speed was not measured. The count never falls, so on a small heap it can refuse a statement whose garbage would have been collected. An entry that was logged at level 2 still needs `set-aside`.
