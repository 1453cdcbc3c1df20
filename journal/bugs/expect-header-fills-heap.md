# A client with no token ran a node out of heap

## Who found it

The tester of tokens and tenants, a model.

## How it showed

Small pipelined requests with `Expect: x`, whose answers were never read, ended a node with 1 GiB of heap in 25 s.

## Cause

Netty's aggregator wrote each 417 itself and dropped the request, so it never reached the handler that pauses a connection.

## Fix

An unknown expectation is ignored, which HTTP allows. The request then takes its turn like any other.

## Test

`ClientPortTest.anUnknownExpectationIsNotAnsweredOutOfTurn`.

## Cost

None.
