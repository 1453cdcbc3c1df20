# A new follower exited at a node of 0.9.3

## Who found it

The tester of jobs, a model, who started it during a rolling upgrade. It was never released.

## How it showed

The manual says that a new follower waits until the cluster is at feature level 11. It did so at an upgraded node, but exited with `unavailable` at one of 0.9.3.

## Cause

The follower waits out failures only once it has reached both sides, and its first request listed the jobs, which such a node refuses.

## Fix

Its first request is an empty read, which every node answers.

## Test

It has none, since it needs a node of 0.9.3 beside PostgreSQL. It was checked by hand, with the follower started before that node's upgrade.
