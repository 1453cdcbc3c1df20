# A folder of 0.9.0 with many refused duplicates never opened

## Who found it
The tester of the fixes to indexes and constraints, a model.

## How it showed
A lone voter with 400,000 edges had refused 2,000 duplicates and accepted one. After its upgrade it searched for ten minutes, and halted. No release had this bug.

## Cause
Each guess loaded the checkpoint, built the index and replayed the log.

## Fix
A replay now records what each commit adds to the digest, and what each refused duplicate would have added. `DigestTrail` tries the guesses on those numbers alone, and one more replay confirms the one that fits. This is done for the replay that refuses every duplicate, and then for the one that accepts them all. The slow search remains for logs where neither gives a fit.

## Test
`OverlookedDuplicatesTest.itFindsAFewAmongMoreThanItCouldReplayFor` has two accepted duplicates among 2,000.

## Cost
A trail takes up to a quarter of the heap during the search. Among thousands of refused duplicates, the search can still fail if more than two or so were accepted, or if later commits depend both on an accepted one and on the absence of a refused one.
