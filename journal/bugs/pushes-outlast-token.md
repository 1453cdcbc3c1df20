# Pushes outlasted a token

## Who found it

The tester of tokens and tenants, a model.

## How it showed

Consoles got commits that were made up to 0.8 s after their token's `exp`.

## Cause

Only a timer and a client's own requests looked at the expiry.

## Fix

Pushes, results and the change feed pass through `ExpiringOutlet`, which reads the clock for each message and ends the connection instead of sending it. A finer timer would still be late on a busy thread.

## Test

`TenantsTest.noPushHasACommitFromAfterTheTokenExpired`.

## Cost

One reading of the clock for each message, which was not measured. A renewal that comes a little after `exp` now more often finds the connection closed.
