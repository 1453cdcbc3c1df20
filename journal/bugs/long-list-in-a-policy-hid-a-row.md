# A too long list in a policy hid a row under one plan only

## Who found it
The tester of the core, a model, on 0.11.1.

## How it showed
Under `$auth.sub IN [(this)-[:SHARED]->(r:Reader) | r.key]`, one document's list passed 16 million characters. One member of a group listed that document, and two others lacked it.

## Cause
A policy that fails for a row hides it, and that included the failure of a value that is too large. But only some plans build the list.

## Fix
In a read or a view, that failure now refuses the query with `too_expensive`, as it does outside a policy. In a commit, such a list meets the limit on steps first, which gives the same code.

The first fix refused every value that is too large. A tester of the changes to views, a model, showed that one hidden row then ended every other tenant's groups, under a policy with `range(this.lo, this.hi)` or `split`.
Every plan meets such a failure, so it hides its row again. Only a list that is collected from rows refuses, and its error has a message of its own.

## Test
`LongValuesTest.aPolicyWhoseListIsTooLargeHidesNoRowInSilence` and `aRowOfWhichAPolicyMakesTooLargeAValueIsJustHidden`.

## Cost
The refusal tells that some row has such a list, as the limit on work would.
