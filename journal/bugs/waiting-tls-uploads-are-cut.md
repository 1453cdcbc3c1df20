# Uploads over TLS that wait their turn are closed

## Who found it

A tester of the fixes to replicas and the client port, a model.

## How it showed

Of 4,000 clients that each sent 60 KB to a node with 256 MiB of heap, 979 and 3,004 were closed with no answer. Before [TLS records were counted](uncounted-bytes-of-stalled-connections.md), none was. With 300 KB each, the direct buffers run out, before and after that fix.

## Cause

By reading: the part of a record counts as a stalled connection's while the node itself makes it wait. The cause of the second form was not found.

## Fix

**None; it is still a known issue.** The counting stays, since without it stalled connections used up the buffers of all clients. To try: while a request awaits its share, count those bytes among the beginnings, so that it gets `overloaded`.

## Test

`testing/known-issues/staying-up/waiting-tls-uploads-are-cut.js` shows it.

## Cost

None.
