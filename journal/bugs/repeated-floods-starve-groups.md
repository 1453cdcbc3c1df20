# A periodic bulk write stopped groups for as long as it went on

## Who found it
The tester of the bounds of routing, a model.

## How it showed
Every 2 s a commit set 6,000 notes that none of 1,000 searches matched. Most groups got one push in 40 s. It was never released.

## Cause
A key was flooded at a fixed amount of work, however much dearer starting over was. The members of a group then started over at different revisions, and each moved the cut.

## Fix
A view whose sieve holds the changes back starts over only past four times that amount, and only if that costs at most twice what sifting for it has. For the cut, see [two-slow-members-starve.md](two-slow-members-starve.md).

## Test
`FloodTest.aBulkCommitThatConcernsNoViewStartsNoneOver`, and `viewsThatAreCheapToStartOverAreNotSiftedThroughAFlood` for the bound.

## Cost
All groups wait while such a commit is sifted, as in 0.3.0.
