# A view could take a plan that a write had just spoiled

## Who found it
A tester, a model, by reading the code before its release.

## How it showed
Only in a test. A view that changed its plan could miss an error or a row until something else woke it.

## Cause
A plan may rest on a fact of the store, such as that a property has only held booleans. When a write ends the fact, the node asks each view once whether its plan is still right. A view that was planning at that moment answered for its old plan, which may not have needed the fact.

## Fix
A view checks a new plan after it has made that plan the one that the node asks about.

## Test
`FlagsTest.aViewTakesNoPlanThatAWriteHasSpoiledWhileItWasMade`.
