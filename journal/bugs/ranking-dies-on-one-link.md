# One new edge ended a cheap ranking

## Who found it
The second tester of the live engine, a model.

## How it showed
A user followed a category of 600,000 products, and their ranking of ten ended with `too_expensive`. A read took 130 ms.

## Cause
Only an evaluation from nothing makes a shortlist. The advance let every product through, and its failure was taken as final.

## Fix
An advance that passes a limit starts over once from nothing, with the plan that a new view would get (`PlannedView.tryAfresh`). Only a failure of that ends the view.

## Test
`CheapQueriesTest.aRankingLivesThroughALinkToManyCandidates`. `AgreementTest.theyAgreeWhereAdvancesPassTheLimits` runs random queries under tiny limits, where about 300 advances are abandoned at some point and start over.

## Cost
A running view that really has become too expensive takes up to twice the work before it ends. Not measured.
