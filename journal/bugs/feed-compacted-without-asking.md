# A feed ended with `compacted` without asking a node that had its history

## Who found it

The tester of the libraries, a model.

## How it showed

The replica with the long history was paused for 6 s as a consumer started. All 15 feeds ended.

## Cause

A node counted as asked when it was dialled.

## Fix

`HistorySearch`, in both clients, counts a node when it has answered. It [probes](compacted-feed-stalls-its-client.md) the others until the client's timeout.

## Test

The protocol cases "a node that was dialled but gave no answer is asked again once it greets a side connection" and "a node that stays down is given up after the timeout".

## Cost

While a known node is down, a true `compacted` comes only after the timeout. Not measured.
