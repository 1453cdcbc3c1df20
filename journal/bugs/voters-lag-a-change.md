# The leader listed the old voters after a change had returned

## Who found it

`MembershipTest`, which failed once on a busy machine.

## How it showed

For up to a tick after `addVoter` had returned, the leader's list of voters lacked the newcomer.

## Cause

The list is read from the voter's own log at each tick. A commit waits for neither the tick nor the leader's disk.

## Fix

A change completes only once the leader's list shows it, or after 2 s if its disk has stalled.

## Test

`MembershipTest` reads the leader's list straight after each addition.

## Cost

A change of voters returns up to 150 ms later.
