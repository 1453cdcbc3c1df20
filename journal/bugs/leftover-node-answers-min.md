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

## Why an old cluster with a leader can't refuse

Take two runs. In one, a client commits at revision R of the old cluster, and reads there with `min: R`. In the other it commits at R of a restored cluster, and the old one reaches R by other clients' commits.
A backup can be restored at any time and place, with no word to the old cluster. So that cluster has the same history and gets the same request in both runs. It must answer in the first, and so it does in the second.
The same goes for a new client's first connection, since both clusters greet it soundly.

So the request has to differ, and it has only its `cluster` and its number. A restore could leap to a far higher revision, which the old cluster would answer with `behind`.
But revisions would no longer be dense, feeds could not go on from the backup's revision, and two restores of one backup would still share their numbers. That was not built.
The clients can now pass a revision and its cluster as one text, a place, and [URLs can name the cluster](../late-attempts.md#the-id-in-a-url). Either makes the request differ.
`testing/known-issues/recovery/old-cluster-answers-min.js` shows what is left: a bare number, at a URL that doesn't name the new cluster.
