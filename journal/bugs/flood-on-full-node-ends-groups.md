# Views that started over on a full node were refused their own memory

## Who found it
The tester of the bounds of routing, a model.

## How it showed
After a commit that changed no rows, about 70 running groups of one large client ended with `overloaded`.

## Cause
A view gave its memory back when it was cleared, and its regrowth was refused like a new view's. Floods made it common, but a full inbox did the same in 0.3.0.

## Fix
A view gives no memory back until its advance has ended.

## Test
`StartingOverTest.aViewThatStartsOverKeepsItsRoomOnAFullNode`.

## Cost
Memory that an advance frees is available to others a little later.
