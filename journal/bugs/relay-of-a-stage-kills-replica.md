# A replica ran out of heap while it relayed a large stage

## Who found it
The tester of replication and storage, a model.

## How it showed
A replica that fed ten others died of one legal staged commit of 40 MiB, with every heap at 512 MiB.

## Cause
It read the block from its ring and encoded it anew for each child, and each link then copied the whole message into direct memory.

## Fix
The ring hands out one array for a large block for as long as anybody holds it, and a message refers to that array and does not copy it. A link writes
a message of over 4 MiB in pieces of 1 MiB, each once the last has gone.

## Test
`MessageTest.theMessagesForAllChildrenShareOneCopyOfALargeBlock`. `PeerNetworkTest` checks that a message written in pieces keeps its bytes and its
place.

## Cost
The bytes on the wire are the same. Speed was not measured.
