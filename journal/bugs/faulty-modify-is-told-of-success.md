# A faulty modify was told of success

## Who found it

The tester of the clients, a model.

## How it showed

The second of three quick modifies lacked a parameter. Both clients merged it into the third, and all three succeeded.

## Cause

Only a node can judge parameters, and it never saw the skipped ones.

## Fix

A merged modify lists them as `skipped`. The node checks each as it would any member, but runs none. An older node gets each call in its turn.
Comparing names and types in the client was turned down, since it would miss a value such as a negative limit.

## Test

The protocol cases on merged modifies, and "a node that cannot check skipped parameters gets each in its turn". `WatchTest.aModifyIsRefusedForAFaultInAMemberThatItSkips` came with the new field. Its first decoder threw, which only real processes showed, so `RequestJsonTest` now has it too.

## Cost

Skipped parameters cross the wire. With an older node, a panel no longer skips any.
