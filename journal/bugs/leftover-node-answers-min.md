# A node left from before a restore answered `min` from the old history

## Who found it

It was a known issue. The tester who followed up earlier leads, a model, wrote its script.

## How it showed

A client wrote at revision 2 of a restored cluster, and read with `min: 2` at a replica of the old one. That had had no leader for 10 s, and answered without the write.

## Cause

A revision's number doesn't say which cluster it is of, and a read with `min` or `at` asked nothing of a leader.

## Fix

A node that has had no word from a leader for 3 s, when it also ends its groups, refuses a read that names a revision above 0 and no `cluster`.

The clients name the cluster if their user did, or if the revision is that of their own last commit. Always naming the cluster that they first reached was rejected: a client that is connected to the leftover would vouch for a revision that it was handed from elsewhere.

While the old cluster still has a leader, the request is the same as one from its own clients, so only naming the cluster can help.

## Test

`ReadTest.aNodeWithNoLeaderServesANamedRevisionOnlyToThoseWhoNameTheCluster`, and two protocol cases.

## Cost

Availability: without a leader, such reads get `unavailable` unless they name the cluster. `min: 0` still works.
