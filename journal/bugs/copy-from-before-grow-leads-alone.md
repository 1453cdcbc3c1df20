# A copy of a folder from before `grow` leads alone

## Who found it

[The design of `grow`](../growing-from-one-voter.md), which a model wrote, left it open.

## How it showed

A lone voter's folder was copied, and its cluster was grown. The copy started as the old cluster, and acknowledged a commit that the grown one never got.

## Cause

The copy lacks the mark that `grow` leaves, so it is the very folder that a cluster which never grew would have.

## Fix

**None can exist in the node, so it stays a known issue for URLs with no id.** [A trial](../old-disks-that-still-lead.md#a-copy-from-before-grow) that recorded a file's inode missed snapshots and refused ordinary moves, so it was dropped.
`grow`, `status` and `cluster` now print [URLs that name the cluster](../late-attempts.md#the-id-in-a-url), and the copy refuses every request that comes by one.

## Test

`testing/known-issues/recovery/copy-from-before-grow-leads-alone.js` shows it.

## Why it stays

No node can close it. The copy is a whole and valid cluster that never grew, and a rule that stopped it would stop every lone voter that is restarted or moved. Only a client can know better, by naming the id of the grown cluster, which the copy then refuses.
