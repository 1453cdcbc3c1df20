# A commit with `follows` applied after another writer's later one

## Who found it

The tester of the core, a model.

## How it showed

One connection sent a commit with a long guard, and then another writer's. Both were committed, in the wrong order.

## Cause

A node sends a commit with a long guard again by itself. It did so for any commit with `follows`, which orders only one writer's commits.

## Fix

It does so only while all that the connection has sent since has the same writer and `follows`. Otherwise the client gets `overloaded`, as it does without `follows`.

## Test

`CommitOrderTest`.

## Cost

A connection that mixes writers sees more refusals of long guards, which the clients retry.
