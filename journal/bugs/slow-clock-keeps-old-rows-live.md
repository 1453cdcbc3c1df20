# On a node with a slow clock, time changed no rows

## Who found it

The tester who followed up earlier leads, a model.

## How it showed

On a quiet cluster, a replica whose clock was ten minutes slow showed no late load 26 s after one fell due, in a live group and in a fresh read.

## Cause

A node asked for an empty commit when a threshold had passed on its own clock.

## Fix

The leader's answer, which every node gets four times a second, now ends with the time that a commit would get. The leader read it between the sending of the question and now, which gives a span that its clock lies in. A node uses its own clock as far as that span allows. Running on from the leader's time by the monotonic clock was rejected, since a sandbox's clock stands still. A fast clock no longer causes needless empty commits either.

## Test

`ClockTest.aNodeWithASlowClockGoesByTheLeaders`, `LivenessTest.aNodeKeepsToItsOwnClockOnlyAsFarAsTheLeadersAllows` and `MessageTest`.

## Cost

Eight more bytes at the end of a peer message, which older nodes ignore. Below a node of 0.4.0, a node goes by its own clock as before. On a slow clock, a row turns up to 250 ms later than elsewhere.
