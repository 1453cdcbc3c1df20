# A search that had run away froze its group for minutes

## Who found it
The tester of a fix, a model.

## How it showed
One commit of 15,000 notes made a search over a million vertices far too expensive. Its group stood still for minutes. 0.4.0 ended it in two seconds.

## Cause
The fix of [one-commit-ends-a-grown-search](one-commit-ends-a-grown-search.md) gave a view that tests changes for its sieves 200 million steps, and 4,096 more for each element of its label. It could spend them on anything, here on an aggregate.

## Fix
The allowance is earned. `SparedTests` gives an advance back what each test of an element has taken, up to what a sieve may spend on one, and all other work counts as usual.

A first version kept the 200 million for any work, and ended the group after 32 s. Now only a view that the node makes start over gets them.

## Test
`FloodTest.aViewThatIsLeftToTestChangesGetsNoMoreWorkForAnythingElse`.

## Cost
The script's group ends after 3 s. A runaway that the node makes start over, or whose work is all in conditions, still takes over 200 million steps, twice. Each test of an element costs one more branch, which was not measured.
