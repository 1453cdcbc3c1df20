# Long ids and keys were counted as 56 bytes

## Who found it
The tester of staying up, a model.

## How it showed
With ids and keys of 900 bytes, views that were counted at 60 MiB filled a heap of 512 MiB.

## Cause
`Sizes` gave every vertex and edge a fixed size.

## Fix
It adds what an id or key has past 40 characters. So graphs with numbers or UUIDs are counted as before, and passing on one element is no more work than it was.

## Test
`HeapAccountTest`, scene `LONG_IDS`.

## Cost
Views that hold elements with long ids reach their limits sooner.
