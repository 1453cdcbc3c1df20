# Fields that nothing weighed ended a node

## Who found it

The tester of sizes and roles, a model.

## How it showed

A console sent 700 waiting reads with a list in `as`, or resumed 230 groups with fingerprints of 2 MB. A reader asked for 74 first pages `as` users with long lists. Each ended a node with a heap of 512 MiB.

## Cause

Reads, groups and held results weighed only their members. Reading for the same mistake found more: a group's syncs and refused modifies were bounded only in number, a waiting HTTP read kept its whole body, and a request that had been cancelled gave back its room while queues still held it.

## Fix

`RequestMemory.weigh` takes a whole request, by record patterns that name every field. A console's `as`, `at` and `page` are refused on arrival too, and a fingerprint is limited as a name is. Syncs and refused modifies take room. `Call.later` drops a queued step when its call ends.

## Test

`RequestFieldsTest` and `CallTest`.

## Cost

A member that calls a name weighs about 50 bytes more. With no room, a group's syncs past 8 are served as one, and a modify behind 16 others ends the group as `overloaded`.
