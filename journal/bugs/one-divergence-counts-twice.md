# One divergence could count as two, and stop a healthy voter

## Who found it
A tester of this round's fixes, a model.

## How it showed
A voter was killed after it had counted its first strike, and before it had moved its files. The next start found the same data wrong, and
stopped for good.

## Cause
The strike was counted before the move. This came with [the stop after two strikes](released-log-replays.md), and was in no release.

## Fix
It is counted after the move. A kill between the two now loses a strike, which allows one more attempt.

## Test
`DifferingNodeTest.aVoterThatDoesNotGetToMoveItsFilesHasNoStrike`.

## Cost
None.
