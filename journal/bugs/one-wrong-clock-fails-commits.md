# One node's wrong clock failed commits in flight

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

A replica whose clock was a day slow was killed with 20 commits in flight. All failed at once with `unknown_outcome`. No release has the bug.

## Cause

To notice that its own machine has slept, a client compared the clocks of two nodes, although a node's clock may be wrong.

## Fix

`hello` now has the leader's clock as `cluster_time`, if that differs, and both clients prefer it. Ignoring the nodes' time was turned down, since a resumed virtual machine could then apply a commit twice.

A node of an earlier release, or one that has yet to hear from a leader, still gives only its own clock. So if only the nodes' clocks make a commit old, it now goes again with a deadline, which is no part of its hash. The log then decides by its own time, and `expired` leaves the commit in doubt.
The deadline counts from the first node's time, or from a later one if both the newest revision and the client's clock were past that. Revision time alone won't do, since it can stand still ahead of the clocks while writers age.
Correcting the first node's time with no deadline was turned down: a machine that woke a day later at the same slow node would have applied the commit twice.

## Test

The protocol case "one node's wrong clock does not make a commit in doubt old", and the three after it. Two cases that demanded no resend now demand the deadline and `unknown_outcome`. `SessionTest.aGreetingHasTheLeadersTime` was written after the fix.

## Cost

The protocol has one more optional field. Beside an old node whose clock is 20 hours off, a commit can still get `unknown_outcome` if it has a deadline of its own. So can one that first went to a slow node, from a client that had seen no recent revision. Nothing tells that from a machine that has slept.

## Since 0.10.0

What was left needed a node of 0.9.1, and [only level 10 and later are served](../serving-from-level-ten.md). Its script is gone.
