# A statement was refused until its text had run for a smaller case

## Who found it

The tester of statements, a model.

## How it showed

A pattern was written from a region with 150,000 edges to a customer with 900. It got `too_expensive`, but committed once the same text had run for a customer with 10.

## Cause

A plan that had not won last got at most 2,048 steps, and the race ended at 8,192. The written plan then ran alone.

## Fix

If a statement has given up a race, and runs out of steps both with rivals and without them, it runs a third time. That race gives all plans equal, doubling allowances until the budget is used up.
The tester proposed to race so every time. That would have refused commits with one pattern that needs a rival and another that is costly from every end.

## Test

`RivalPlansTest.aCostlyRivalStillWinsIfTheWrittenPlanDoesNotFit`.

## Cost

Such a statement takes up to three budgets of work in place of two, also if it is refused in the end. A plan that needs most of the budget still has to be the written one.
