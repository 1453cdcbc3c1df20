# A crowd that filled every limit used up the direct buffers

## Who found it
The fixer of [slow uploads](slow-http-uploads-use-up-buffers.md) foresaw it, and the tester of staying up under load showed it. Both are models.

## How it showed
About 4,300 stalled connections of five kinds made allocations fail on a node with 256 MiB of heap.

## Cause
The client port had four separate limits, and a buffer may have twice the room that it uses.

## Fix
Each limit is an allowance of one `BufferAccount`, which holds three eighths of the direct memory. An eighth of each allowance is kept for it, so no use shuts another out.
Halving all four limits was rejected, since that would refuse a crowd of one kind that was served.

## Test
`BufferAccountTest` failed before.

## Cost and what is left
A mixed crowd waits or is refused sooner. Long requests with no share may by themselves hold about 30% of the heap's size, where it was a third. One large message in each direction always fits, even past the account. The links between nodes have limits of their own.
