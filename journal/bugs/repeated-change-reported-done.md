# A repeated `voters add` or `remove` could report a change that had not committed

## Who found it
A later tester of the operator's tools, a model, by reading.

## How it showed
It was not shown on real processes. While a first request waited for its entry to commit, a second for the same voter succeeded at once.

## Cause
The leader compared the request with JRaft's list of voters, which changes as soon as the entry is logged.

## Fix
A request that finds nothing to change succeeds only once the newest entry that names the voters has committed and ends the change. It waits 2 s for
that, and then fails with `unavailable`.

## Test
`VoterChangeTest.aRepeatedRequestIsNotDoneWhileTheFirstHasNotCommitted`.

## Cost
None.
