# Consoles opened before the data came stalled at a bulk write

## Who found it
The tester of the fix for views that start over, a model.

## How it showed
500 searches were opened over 100 trucks, and the fleet grew to 400,000. One commit that concerned none of them made all wait 34 s, where 0.3.0 took 7 s. It was never released.

## Cause
Routing took each view to cost what it had over 100 trucks, and had all of them start over.

## Fix
The estimate is scaled by the graph's growth since the view's last evaluation, with at least one step for each new element.

## Test
`FloodTest.viewsWhoseDataGrewWhileTheySleptAreNotTakenForCheap`.

## Cost
Growth of other labels counts too, so a cheap view may be sifted through a flood, as in 0.3.0. That was not measured.
