# A pair that was killed while 0.7.0 added a voter calls a majority lost

## Who found it
The tester of the fixes to replication, a model.

## How it showed
The leader had logged the joint entry, and the other voter had not. After an upgrade, with the newcomer on an empty folder, all three advised `recover`. Releases 0.9.1 and 0.7.0 start on the same folders.

## Cause
`EarlyFolderCheck.knowsLaterVoters` takes a change that has only begun for one that has ended, and the voter then stores that it is not whole.

## Fix
Still open. The voter could go on waiting for `is-current` while the other's change is joint and names this pair as its old voters. That was not tried. The same mark keeps a put-back pair from vouching for each other, so a slip would lose commits.

## Test
`testing/known-issues/upgrade/pair-killed-while-adding-is-called-damaged.js`.

## Cost
None.
