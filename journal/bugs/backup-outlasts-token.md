# A backup goes on after its token has expired

## Who found it

The tester of earlier leads, a model.

## How it showed

Tens of megabytes arrived after `exp`. By reading, all of it is of the revision at which the backup began.

## Cause

Expiry doesn't end an answer that is being streamed.

## Fix

**None; it is still a known issue.** To try: close the connection at the token's expiry.

## Test

`testing/known-issues/tenants/backup-outlasts-token.js` shows it.

## Cost

None.
