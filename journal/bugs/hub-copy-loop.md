# A query copied a hub again and again until it was refused

## Who found it
The first tester of the live engine, a model.

## How it showed
A ranking of a hub's 400,000 followers got `too_expensive` while another vertex with many edges was written to.

## Cause
Following that write dropped the copy as soon as it was begun, and the walk was told to ask again, for ever.

## Fix
A copy that has been dropped is not handed out. A walk waits for one copy only, and walks the hub if that goes. Copying no longer counts towards the limit of an evaluation.

## Test
`CheapQueriesTest.aHubIsWalkedIfItsCopyIsDroppedAtOnce`.

## Cost
Under such writes each query walks the hub. Not measured.
