# A repeated commit never heard why it was refused

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

A commit with its own `writer` timed out, and its statement divided by zero. All 49 later calls gave `unknown_outcome`, which asks for another call. No release has the bug.

## Cause

The client remembers the doubt, and `query_failed` doesn't show that no earlier attempt applied.

## Fix

A call that is refused for good now fails with `outcome_forgotten` and the refusal's words, unless it left a doubt itself or another call for that commit is open. Giving `query_failed`, as 0.9.1 did, would deny an earlier attempt that may have applied.

## Test

The protocol case "a second call that is refused for good hears why, and that the first may have applied".

## Cost

None.
