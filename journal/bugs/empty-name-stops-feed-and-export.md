# An empty name stopped the Java feed

## Who found it

The tester of the client libraries, a model.

## How it showed

After `SET t += $fields` with a key `""`, a Java feed reconnected for ever with no error, and took the client's groups with it.

## Cause

Cypher stored a name that a request may not have, and the client read the feed by the rules of a request.

## Fix

The feed is read without a request's limits, since a graph of 0.3.0 may hold such names. [The other half](empty-name-breaks-export-and-feed.md) covers the write and the export.

## Test

`ResponseJsonTest.aResponseIsWrittenAsItWasRead`, with a revision of empty names.

## Cost

None.
