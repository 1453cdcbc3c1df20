# One client's text searches stopped every group on a node

## Who found it
The tester of load and stress, a model.

## How it showed
300 searches by `=~` and a commit of 20,000 notes left a bystander without a push for 40 s.

## Cause
Sieves run during routing, which every group waits for. Each had a limit, but their sum had none.

## Fix
A sieve whose last verdict took over 64 steps is dear. Once dear sieves have cost a batch four million steps, they let its changes through, and their views test them on other threads.

At first that ended a search whose label had grown past the limit of a first evaluation, which used to live on through its sieve. So such a view may now take all 200 million steps, like one that starts over to save routing.

## Test
`FloodTest.dearConditionsAreLeftToTheirViewsOnceTheyHaveCostABatchMuch` and `aViewThatIsLeftToTestChangesMayPassTheLimitOfAFirstEvaluation`.

## Cost
Such views are woken by bulk writes that don't concern them. [one-commit-ends-a-grown-search](one-commit-ends-a-grown-search.md) says how much work they may then take. Not measured.
