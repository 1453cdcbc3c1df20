# Nodes of earlier releases served a half-loaded graph

## Who found it

It is what remained of [closing a half-loaded graph](restore-by-url-shows-hidden-rows.md), as its fixer, a model, noted.

## How it showed

The import of an export into a node of release 0.8.0 stalled before the edges. The node showed a console a document from which an edge barred it.

## Cause

Releases before 0.9.1 ignore the mark of an unfinished load.

## Fix

A cluster has such a node in service only below feature level 9, and has consoles only if it takes tokens. So a command that has a token asks for the level, and begins no restore or import of an export below 9 (`OldNodes`).
A load that has begun may go on, since that is what makes the graph whole. The check is the command's, because the node that takes the commits may be an old one.

A replica learns the level only from a revision. If the node names a low level or has no revision, the command makes an empty commit, and gives the node five seconds to show it.
The tester of this fix, a model, named a new replica that was cut off as the first address. The command trusted its level after those seconds, and loaded a cluster at level 8. It now refuses if the node still has no revision.

Refusing only a cluster that has names for consoles was rejected. A `write` token can't list them, and one may be defined during the load.

## Test

`RestoreTest.aClusterThatMayHaveANodeWhichCannotCloseGetsNothing` and `aNodeThatGetsNoRevisionIsNotTrustedWithTheLevel`.

## Cost

With a token, such a load makes one more HTTP request, and one more revision in a cluster that has none. It must wait for the end of an upgrade from 0.9.0 or earlier, even if the cluster has no consoles.
The commands of earlier releases still load such a cluster.
