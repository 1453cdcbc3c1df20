# Slow uploads of mixed sizes use up the direct buffers

## Who found it

The tester of the fixes to the leader's heap, the follower and the client port, a model.

## How it showed

5,000 clients sent slow HTTP commits of mixed sizes to a node with 128 MiB of heap, or 10,000 to one with 256 MiB. It answered nobody until they had gone. Release 0.6.0 does so too.

## Cause

Probably Netty's adaptive allocator keeps more than twice the bytes that the port counts. Uploads of one size don't show it.

## Fix

**None; it is a known issue.** With `-Dio.netty.allocator.type=pooled`, or `unpooled`, one run each had no fault. The allocator serves every push too, and neither was tested under other loads.

## Test

`testing/known-issues/staying-up/slow-http-uploads-use-up-buffers.js` shows it.

## Cost

None.
