# A storm of large groups killed the node

## Who found it
The tester of staying up, a model.

## How it showed
400 consoles at once watched a text of 4 MB, each with a value of its own. A node with a heap of 512 MiB died in seconds.

## Cause
A view that the account refused kept what it had built, uncounted, until a later task closed it. That task waited behind hundreds of first evaluations.

## Fix
The view is freed on the spot, by the thread that was refused.

We also tried to refuse each view again just before its first evaluation, if the memory had filled since its admission. It was not needed, and it would turn
away views whose forerunners are large only while they are evaluated, so it was left out.

## Test
`HeapAccountTest`, scene `STORM`.

## Cost
Not measured.
