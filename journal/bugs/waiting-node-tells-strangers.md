# A node that waited to join told strangers the voters' addresses

## Who found it

The tester of tokens and tenants, a model.

## How it showed

A handshake with no token was refused with the text of `/v1/status`, which needs a token.

## Cause

The refusal always held what the node waits for.

## Fix

It holds that only for a token that may read the status.

## Test

`SecurityTest.aNodeThatWaitsToJoinNamesNoOtherToAStranger`.

## Cost

A client that sends its token in a message learns only that the node is not ready.
