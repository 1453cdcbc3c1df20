# A too long list in a policy hid a row under one plan only

## Who found it
The tester of the core, a model, on 0.11.1.

## How it showed
Under `$auth.sub IN [(this)-[:SHARED]->(r:Reader) | r.key]`, one document's list passed 16 million characters. One member of a group listed that document, and two others lacked it.

## Cause
A policy that fails for a row hides it, and that included the failure of a value that is too large. But only some plans build the list.

## Fix
In a read or a view, that failure now refuses the query with `too_expensive`, as it does outside a policy. So it does in a commit's statement or guard.
There a long list had always met the limit on steps first, which gives the same code, but a list that is nested too deeply hid its row.

## Test
`LongValuesTest.aPolicyWhoseListIsTooLargeHidesNoRowInSilence` and `LargePolicyValuesTest`.

## Cost
The refusal tells that some row has such a list, as the limit on work would.
