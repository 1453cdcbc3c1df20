# A replica of an old release made a voter send hundreds of MB a second

## Who found it
The tester of the operator's tools, a model.

## How it showed
A replica of 0.2.0 that an upgrade had left behind dialled its parent without rest, and was sent megabytes of blocks each time.

## Cause
It closes the link at the first block that it cannot read, and the parent accepted it again at once.

## Fix
A replica names its highest feature level when it asks for blocks. A parent whose blocks are past that level lets it in once in 30 s, and warns.
Otherwise it refuses, which makes the replica back off. A request without the level is from 0.2.0 if it lacks the earlier additions too, and is
otherwise taken to follow level 3.

The first attempt always refused. The rolling upgrade's check then failed, since an old replica says why it stops only when it has been sent a block.

A replica of 0.3.0 cannot be told from one of 0.4.0. So it is held back only from level 4 on, which a cluster of this release reaches by itself.

## Test
`LivenessTest.aReplicaThatCannotReadTheBlocksIsLetInOnlyNowAndThen` and `MessageTest.aMessageOfAnOlderNodeIsTheStartOfOurs`.

## Cost
Eight more bytes at the end of one message.
