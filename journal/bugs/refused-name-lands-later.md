# A commit that was reported as `graph_full` applied later

## Who found it

The tester of suspected losses, a model.

## How it showed

Writer names were full, and a commit's first attempt was held up in the network. The second got `graph_full`, which the client reported.
Once there was room, the first attempt arrived and applied.

## Cause

The log can't remember a refusal for a writer that it has no room for, yet the clients let that refusal settle every attempt.

## Fix

`graph_full` settles only if it has a `revision`. The remembered one has, and the one for a name has not.

## Test

"Nor does a log that has no room for its writer", in `node/protocol/cases/commits.json`.

## Cost

Such a commit now ends as `unknown_outcome`.
