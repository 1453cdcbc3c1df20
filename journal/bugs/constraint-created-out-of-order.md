# A constraint was created after later commits of its connection

## Who found it
A tester, a model, by reading the code before its release.

## How it showed
One WebSocket sent `CREATE CONSTRAINT c ...` and then `DROP CONSTRAINT c IF EXISTS`, without `follows`. Both succeeded, and the constraint stayed.

## Cause
The node sent the commit that adopts a constraint when its scan ended, whatever the connection had sent since.

## Fix
That commit is sent from the connection's thread, in its lane. If a later commit has passed it, the answer is `overloaded`, as for any commit that waits.

## Test
`ConstraintsTest.aConstraintIsNeverCreatedAfterALaterCommitOfItsConnection`, among the acceptance tests.
