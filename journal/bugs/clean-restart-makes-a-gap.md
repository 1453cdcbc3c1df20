# A clean restart of a busy lone voter leaves a gap in the archive

## Who found it
A tester of the clients and the operator's tools, a model.

## How it showed
The archive lacked 7 to 32 revisions, and a change feed ended with `compacted`.

## Cause
Since 0.11.1 a busy node writes a checkpoint as it stops. Its recent commits come only from the replay of the log after that, and a stopping node refuses the archive.

## Fix
It is open. The node could serve the archive and open feeds up to its last revision before it exits.

## Test
`testing/known-issues/past/clean-restart-of-a-lone-voter-makes-a-gap.js` is expected to fail.
