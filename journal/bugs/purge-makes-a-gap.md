# A purge cuts a gap into an archive that is a few seconds away

## Who found it
A tester of the clients and the operator's tools, a model.

## How it showed
The archive was paused during a purge, which exited with 0.

## Cause
A purge lets the recent commits go after 5 s, and no node knows who reads them.

## Fix
It is open. A node could remember its archive's last request, and have the purge wait for that reader.

## Test
`testing/known-issues/past/purge-cuts-a-gap-into-an-archive.js` is expected to fail.
