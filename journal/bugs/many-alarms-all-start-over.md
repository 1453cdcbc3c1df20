# Every bulk write started over 70,000 alarms that a range ruled out

## Who found it
The tester of the fix for views that start over, a model.

## How it showed
With more than 65,536 watches on a key, each commit of 10,000 low readings had every alarm evaluated again. Consoles waited 9 to 10 s, where 0.3.0 took 3 to 5 s. It was never released.

## Cause
When the watches were too many to copy, all watchers of the key started over, whatever that cost.

## Fix
They do so only if that costs at most twice what routing has spent on the batch.

## Test
`FloodTest.watchersThatAreTooManyToCopyDoNotStartOverIfThatIsDearer`.

## Cost
Until then, routing goes on paying for the watches of views that have lost track, as in 0.3.0. Alarms that an index answers in a few steps count as cheap, and still start over unless the graph has grown since they were evaluated.
