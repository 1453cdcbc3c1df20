# A few thousand matches ended a search that had grown

## Who found it
A fixer of the views, a model, by reading the code.

## How it showed
A search by `=~` had watched its label grow to 100,000 notes. One commit of 2,000 matching notes ended it with `too_expensive`.

## Cause
Its sieve had held all the growth back, so the view knew nothing of it. It took starting over for cheaper than following the commit, and then passed the limit of a first evaluation.

## Fix
A running view that starts over, for whatever reason, gets the work of its tests back, as in [runaway-search-freezes-its-group](runaway-search-freezes-its-group.md), up to 200 million steps in all.

That was not enough, since these notes take over 200 million. So a view no longer chooses to start over if the elements that it hasn't seen could cost that much.

Lifting the 200 million too was rejected, because one new keyword could then hold a group for minutes. A view that costs more than that from nothing is not cheap, and still ends if it must start over.

## Test
`FloodTest.aSearchThatHasGrownBehindItsSieveLivesThroughManyMatches`, with one case for each half.

## Cost
A running view whose conditions run away is ended later, by up to eight tests for each element. A view whose label has grown by some 50,000 vertices follows a bulk write change by change. Not measured.
