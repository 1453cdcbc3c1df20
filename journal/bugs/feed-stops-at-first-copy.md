# The change feed could never pass a large revision

## Who found it

The tester of the connectors, a model.

## How it showed

A first copy of 400,000 rows ended every feed with `too_large`, and so did each resume.

## Cause

A revision had to fit one message of 64 MiB, and all its subjects had to fit the node's memory for queries.

## Fix

A client that sends `"parts":true` gets a long revision in parts, and both clients join them. The node keeps only a position in the revision's touches between parts, and reads them a window at a time, so a stalled consumer holds no memory. The parts together are the same changes, in the same order. Keeping the set of subjects between parts would be quicker, but would charge the node for as long as the consumer stalls.

## Test

`CrowdTest.aRevisionPastOneMessageComesInPartsOnlyToAClientThatAsks`, `EffectsTest`, and a protocol case. The script spoke the protocol without asking for parts, so it was replaced by one that uses both clients.

## Cost

A new feature, `feed_parts`. Each part and each window scans the revision's touches once, so that work grows with the square of a revision's size. On a busy machine, a JavaScript client had a revision of 400,001 changes after 1.8 s (2.2 s from 0.4.0, in one message), and one of 3,000,001 after 15.6 s. Those times are from before a revision was first tried whole (feed-in-parts-loses-its-history.md). A revision in parts must stay in the history until its last part has gone. Older clients still stop at 64 MiB.
