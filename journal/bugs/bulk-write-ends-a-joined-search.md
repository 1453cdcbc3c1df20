# One commit that matched nothing ended a joined search

## Who found it
The tester of a fix, a model.

## How it showed
A view joined 1,000 towns with loads by `CONTAINS` and `=~`. One commit of 20,000 loads that matched nothing ended it with `too_expensive`. 0.5.0 kept it.

## Cause
Since [runaway-search-freezes-its-group](runaway-search-freezes-its-group.md), a view that tests changes for its sieves got back only the work of its conditions. Pairing each load with each town costs two more steps, which the sieve would have spared it too.

## Fix
Such a view also gets back the work of each pairing that changes nothing, whether it follows changes or starts over. Pairs that match count as before.

A later tester, a model, found that such pairings still counted towards the limit on all work, which 120 million of them passed. They now share the allowance of the tests.

## Test
`FloodTest.aJoinThatIsLeftToTestChangesLivesThroughManyThatMatchNoRow`. The script also holds with 40,000 and 60,000 loads in the commit, as on 0.5.0.

## Cost
A join that has run away in pairs that don't match ends later, at the limit of 200 million steps. Each such pair costs one more branch, which was not measured.
