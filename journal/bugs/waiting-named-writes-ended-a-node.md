# Waiting named writes ended a node

## Who found it

The tester of sizes and roles, a model.

## How it showed

Under 100 policies, 150 consoles each sent 150 calls of 70 bytes. A node with a heap of 512 MiB exited within 4 s.

## Cause

Each call grew to 45 KB, since every statement carries the policies. `CommitQuota` bounded what one subject had waiting, and had no total.

## Fix

The quota has a total, of which each subject gets a share. Past half of it, a console with an open commit is read no further, so a burst waits at its clients.

Expanding a call only in its turn would hold less. But its refusal, its hash and its definitions are all settled when it is decoded, so that was left alone.

## Test

`CommitQuotaTest` and `RequestFieldsTest`.

## Cost

In such a crowd, a console has one commit open at a time, and its other requests wait behind it.
