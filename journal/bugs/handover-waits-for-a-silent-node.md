# A handover waited for a silent node

## Who found it

The tester that checks a record of requests, a model.

## How it showed

A node got `SIGTERM` just after its first hint had been paused. Its console was stale for 2.7 s, though three healthy nodes were at hand.

## Cause

A forerunner had no limit on its wait for a greeting. The client then dialled the same node, since nothing had marked it as failed.

## Fix

After a second the node counts as failed, and the forerunner goes to the next. If there is none it keeps waiting, so a node that is only slow still takes the groups.
Half a second was turned down, since healthy nodes greet slowly while a whole node's consoles come to them.

## Test

The protocol cases "so does one that meets silence" and "it waits for a slow node if it knows no other". The first was seen to fail in JavaScript, and the second guards what worked before.

## Cost

A node that falls silent after it has greeted the forerunner is still waited for.
