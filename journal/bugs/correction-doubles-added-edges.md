# A correction doubled the edges that `--add-edges` had made

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
`--overwrite-edges` overwrote May's payment with June's correction, and doubled another. With no option, an added file loaded twice.

## Cause
Added edges have keys, and both other modes looked only for edges with none.

## Fix
Without `--add-edges`, a row with no key is refused if the graph has an added edge between its ends. This is checked before anything loads, and not by each batch.

## Test
`ImportRerunTest.aRowWithNoKeyIsNotMatchedWithAnAddedEdge`.

## Cost
One scan of each type, and a read for each batch if that finds such an edge or is too expensive.
