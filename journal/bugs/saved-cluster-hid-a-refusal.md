# A saved `cluster` hid a statement's refusal

## Who found it

A tester of the changes to the clients, a model.

## How it showed

A program gave `writer`, `seq` and `cluster` to every attempt. `fail('no funds')` then came back as `outcome_forgotten`, and a negative `seq` as `unknown_outcome` for ever. No release has the bug.

## Cause

Such a commit is in doubt from the start, and `query_failed` and `too_expensive` never settled a doubt. An invalid key can't be used up.

## Fix

Those two codes settle when they have a `revision`. Only the log adds one, after it has looked up the key, and it remembers the verdict. If the empty commit that uses up a key gets `bad_request` or `too_large` with a message that names `"writer"` or `"seq"`, the key is invalid, and the caller gets that refusal. A first try compared the two refusals' messages, which failed on a real node, since they hold a column.

## Test

The protocol cases "a repeat gets a statement's refusal if the log gave it" and "a repeat never applied if its key is invalid".

## Cost

A mistake that a node finds before the log does, such as an unknown name, still gives `outcome_forgotten` with the cause in its message. A name may have been dropped after an earlier attempt applied.
