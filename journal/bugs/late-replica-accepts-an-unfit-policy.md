# `define` accepted two files that did not fit each other

## Who found it

The tester of the seams between the log and a node's own state, a model.

## How it showed

A write with an unmarked `none` guard and a policy on that guard's label were both stored, through a late replica or at the same moment. Every console's call of the write then got `forbidden`.

## Cause

The commit did not say which definitions it had been checked against.

## Fix

`Definer` waits for the latest definitions, checks the file, and sends it on condition that they are still in force. If the log says that they are not, it checks again. A node sends one change at a time, since many at once would each be checked as often as there are others. A refused request with a retry key still asks the log, so a resend gets its first outcome.

## Test

`DefinerTest.aChangeIsCheckedAgainIfAnotherGotInFirst` and `aResendGetsItsFirstOutcomeThoughItNoLongerFits`.

## Cost

Each change of definitions takes one more round trip to the leader, and one that has waited 20 s behind others gets `overloaded`.
