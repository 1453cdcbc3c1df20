# A new user joined a stored team

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1.

## How it showed

Only members could add members, and the condition named the caller through the edge, as in `(:User {id: this.by})`. A stranger whose vertex the same commit created joined another tenant's team, and read its documents.
A new pass and a new invite that named each other by id also vouched for each other.

## Cause

A pattern could come to new elements from any new anchor. The user was an anchor too, and so was a vertex that a property named.

## Fix

Elements now pass one after another, in [the order of a commit's writes](../order-of-writes.md). A property anchors nothing. An edge vouches for itself only if the right is about its new end, and the caller is on the other side.

## Test

`RandomRightsTest`, and `SelfGrantsTest` for other spellings.

## Cost

See that entry.
