# One commit ended the rankings of several users

## Who found it
The tester of a fix, a model.

## How it showed
Eight users followed a category of 400,000 products in one commit. Six of their rankings of ten ended with `overloaded`.

## Cause
A ranking asked only at the end of an advance whether too many candidates had come. Together the advances filled the node's memory before any passed its own limit, so none got a second try.

## Fix
It asks before each slice of work, and starts over with a shortlist as soon as there are too many.

## Test
`CheapQueriesTest.aRankingStartsOverBeforeItHasTakenInManyCandidates`.

## Cost
An advance in which many candidates come before as many go now starts over. Not measured.
