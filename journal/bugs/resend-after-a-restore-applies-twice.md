# After a restore, a raw resend applies again

## Who found it
A tester of the clients and the operator's tools, a model.

## How it showed
A commit with a key and no `cluster` was sent to a restored cluster, and its counter rose twice.

## Cause
A backup holds no writers.

## Fix
It is open. The clients name the cluster, and so are safe.

## Test
`testing/known-issues/recovery/resend-after-a-restore-applies-twice.js` is expected to fail.
