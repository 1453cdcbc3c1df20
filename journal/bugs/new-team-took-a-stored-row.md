# A new team took a stored row

## Who found it

The tester of the order of writes, a model.

## How it showed

A console founded a team together with an edge to a stranger's document, or to the superusers' role, and then had that right. A new user whose id was built from a claim made itself an admin.
The opposite happened too: no row could come with its edge if the edge's condition asked for a right over both ends. These came with the order of writes, before its release.
In release 0.11.1 a new user could also join a stored team that the condition named, and appoint itself by a loop.

## Cause

Every variable of an earlier clause was an anchor, even one that was found from the caller. A stored vertex counted as the caller's side if any value of it equalled any claim, and no vertex did if the condition computed the id.

## Fix

Only what `this` determines is an anchor, and the whole way from there must be new. The condition's own tests say which vertex is the caller. A founding is refused if its stored end gains a right. See [the order of a commit's writes](../order-of-writes.md).

## Test

`SelfGrantsTest`. `RandomRightsTest` now draws conditions on both ends of an edge, a tenant's claim and a stored row.

## Cost

A founding with a stored end tests that end against the conditions that follow the edge's type.
