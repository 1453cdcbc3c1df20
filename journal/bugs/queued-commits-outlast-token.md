# A console's commits went to the log after its token had expired

## Who found it
A model that gave subjects their shares, by reading.

## How it showed
A console sent 8,000 writes just before its token expired. Over 1,000 of them applied after the node had closed the connection.

## Cause
A subject has 8 commits in flight and the rest wait on the node. The token was checked only when a commit arrived.

## Fix
It is checked again when a commit gets its turn, and before the node sends one again that had to wait. A WebSocket goes by the newest token of the commit's subject, so renewing in time loses nothing. It is closed at the first such commit, or a later one could pass it under a new token. The log decides nothing by this: the commit never reaches it.

## Test
`SessionTest.aCommitThatWaitedForItsTurnUntilItsTokenExpiredStaysOutOfTheLog`.

## Cost
One reading of the clock for each commit of a console. Not measured.
