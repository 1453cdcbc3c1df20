# A pair that was killed while 0.7.0 added a voter calls a majority lost

## Who found it
The tester of the fixes to replication, a model.

## How it showed
The leader had logged the joint entry, and the other voter had not. After an upgrade, with the newcomer on an empty folder, all three advised `recover`. Releases 0.9.1 and 0.7.0 start on the same folders.

## Cause
`EarlyFolderCheck.knowsLaterVoters` takes a change that has only begun for one that has ended, and the voter then stores that it is not whole.

## Fix
A voter's status now ends with those whom an unfinished change adds, which older releases ignore. Its quorum could not tell, since that is two for a pair and for three.
While all that a doubted voter hears of is such a change, and no newcomer is whole, it marks nothing and goes on waiting for `is-current`. It gives no status meanwhile, so it still can't vouch for a put-back partner.
With a whole newcomer it marks itself as before, since that cluster comes up unasked.

## Test
`EarlyFolderTest.aChangeThatHasOnlyBegunLeavesItInDoubtUntilTheNewcomerCanVouch` failed before.

## Cost
The operator has to answer once, where 0.9.1 asked nothing. A partner that runs an earlier release doesn't say that its change is unfinished, so the old outcome remains then.

## Since 0.10.0

Closed, since [only level 10 and later are served](../serving-from-level-ten.md): a partner that would not name its unfinished change is refused. The script is gone.
