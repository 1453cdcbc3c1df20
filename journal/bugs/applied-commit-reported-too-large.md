# A commit that applied was reported as `too_large`

## Who found it

The tester of the client libraries, a model.

## How it showed

A 15 MB commit applied and its answer was lost. The resend reached a replica with a small heap, which said `too_large`. Both clients reported
that, which means that the commit never applies.

## Cause

The clients took every `too_large` for the log's verdict on all attempts, but a node gives it too, without asking the log.

## Fix

`too_large` settles an attempt in doubt only if it has a `revision`, as the log's has. Nodes of 0.3.0 already send that, so the protocol is unchanged.

## Test

The last three cases of `node/protocol/cases/commits.json`.

## Cost

A commit in doubt that every node finds too large now ends as `unknown_outcome`.
