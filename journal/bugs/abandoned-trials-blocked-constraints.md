# Abandoned trials counted as constraints for ten minutes

## Who found it
The tester of staying up, a model.

## How it showed
With 100 constraints in force, and after 28 attempts that had got `overloaded`, the next got `too_large`.

## Cause
An attempt that ends early leaves its trial in the log, and trials counted towards the limits.

## Fix
From level 9 the oldest trials give way to a new one. Ending the trial on each path of failure would have missed the node that dies in the middle.

## Test
`ConstraintsTest.theOldestTrialGivesWayToANewConstraint`.

## Cost
Near a limit, an attempt that is still running may get `overloaded`, and must be sent again.
