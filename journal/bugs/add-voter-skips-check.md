# An unfit node became a voter by answering slowly

## Who found it
The tester of the operator's tools, a model.

## How it showed
A node that was too small, or ran an older release, stalled for under 3 s during `voters add`. It became a voter, and commits then failed.

## Cause
The leader asked the node once what it could do, and took silence for a yes.

## Fix
The leader asks for up to 3 s, and adds no node that has not answered and passed.

## Test
`VoterChangeTest.aNewcomerThatDoesNotSayWhatItCanDoIsNotAdded` and `aNewcomerThatAnswersLateIsVettedAllTheSame`.

## Cost
Adding a node that is not running fails after 3 s, where it failed at once.
