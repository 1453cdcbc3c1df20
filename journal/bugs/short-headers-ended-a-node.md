# Short headers ended a node

## Who found it

The tester of sizes and roles, a model.

## How it showed

With no token, 1,500 connections each sent 30 KB of `a:b` lines and never ended them. A node with a heap of 512 MiB exited.

## Cause

The node counted the bytes that it had read. Each line became about 150 bytes of objects. The same held for trailers, for the chunks of a body, for the fragments of a WebSocket message and for frames that wait. The HTTP decoder also keeps room for its longest line.

## Fix

A request has at most 256 headers. `DecodedParts` counts every such part, and that room, wherever the bytes of the request are counted. A limit on the number alone would have left 40 KB uncounted for each connection.

## Test

`RequestFieldsTest`.

## Cost

A request with over 256 headers gets 431. An idle connection that has sent a header of over 2 KiB may be closed when the room for short messages is full.
