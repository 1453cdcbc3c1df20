# Two copies of a recovered folder shared an id

## Who found it
The model that fixed [the copy that led alone](founded-folder-leads-alone.md) left it as a known limit.

## How it showed
A folder from `recover` or `restore --data` ran as an only voter, and was put back to before its first start. It gave out the same revisions again under the same cluster id.

## Cause
The id of a first start alone followed wholly from the folder's id and the address, so that a start that was cut short could recognise its own checkpoint.

## Fix
Half of the id is enough for that, and the other half is now random. Replicas and clients of the first copy refuse the second.

## Test
`RecoveredFolderTest.twoCopiesThatStartAloneAtOneAddressAreTwoClusters`.

## Cost
None. A start that an earlier release left unfinished is still recognised.
