# A policy of 0.9.3 never checked writes

## Who found it

The testers of writes and of upgrades, both models, in release 0.11.1.

## How it showed

If policies covered every definition, a folder of 0.9.3 started with no upgrade file, and a backup was restored with none. A console could then move a load to another carrier, for good.

## Cause

A stored policy with no `writable` was read as one that allows every write.

## Fix

It is read as the manual says, with `visible` for its condition. Only the node that encodes a commit reads it, so no log changes its meaning. To refuse the start would not have reached the clusters that are upgraded already.
A stored condition that this release can't check allows no write of its label, and leaves the others alone.

## Test

The label `Old` in `WritePoliciesTest`.

## Cost

A program that handed rows over under such a policy needs a `writable` condition.
