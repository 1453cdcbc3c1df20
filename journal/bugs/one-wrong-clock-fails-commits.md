# One node's wrong clock failed commits in flight

## Who found it

A tester of the fixes to the clients, a model.

## How it showed

A replica whose clock was a day slow was killed with 20 commits in flight. All failed at once with `unknown_outcome`. No release has the bug.

## Cause

To notice that its own machine has slept, a client compared the clocks of two nodes, although a node's clock may be wrong.

## Fix

`hello` now has the leader's clock as `cluster_time`, if that differs, and both clients prefer it. Ignoring the nodes' time was turned down, since a resumed virtual machine could then apply a commit twice.

## Test

The protocol case "one node's wrong clock does not make a commit in doubt old", and the next. `SessionTest.aGreetingHasTheLeadersTime` was written after the fix.

## Cost

The protocol has one more optional field. A node of an earlier release, or one that has yet to hear from a leader, still gives only its own clock. If that is 20 hours off, commits in flight may still get `unknown_outcome`.
