# The clock told a hidden row's time

## Who found it

The tester of the core, a model. Releases 0.9.0 to 0.9.2 have it too.

## How it showed

A console watched `MATCH (:Depot {id: 1})<-[:AT]-(l:Load) WHERE l.due < timestamp()`, under a policy or a written permission that is a pattern.
A quiet cluster took a revision when another tenant's load fell due, and the console read that revision's time.

The tester also guessed that a stored value could steer such a query through `CASE l.price WHEN saved.price`. It could, and so could `nullIf`, an index into a list, and `IS NULL` of a value made from both.
The work of a read then told how many hidden rows had the value that the console had stored.

## Cause

A named query with no parameters gets no barrier, because its caller has nothing to search with. But the clock tries every time in turn, and the hidden row set the view's alarm.
And only operators and two functions counted as a comparison of two elements.

## Fix

A query that reads the clock gets a barrier, as if it had a parameter. The clock inside a written permission's own condition doesn't count, nor does a test of the user's own edge, such as the expiry of a membership.
`Forms.comparesVariables` now knows a simple `CASE`, `IS NULL` and every function that may give a boolean.

## Test

`TenantsTest.aHiddenTimeSetsNoAlarm`, and four more cases of `aBoundThatTheCallerHasStoredWaitsForThePermission`.

## Cost

Such a query takes the work and memory that it would with a parameter: its permission runs for each row, and no index answers its filters.

## The clock inside a policy

A policy that itself compared a row's time with the clock still set an alarm for a row that its other parts hid, since a barrier doesn't order the parts of one policy.
`ClockTests` now puts that test behind them. [The options, and what still shows](../deleting-the-inference.md#the-clock-in-a-policy), are in the journal.
The test is `TenantsTest.aPolicysOwnClockSetsAnAlarmOnlyForWhatItsOtherPartsAllow`.
