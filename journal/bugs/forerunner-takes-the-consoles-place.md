# A forerunner took its console's place

## Who found it

The tester of the clients, a model.

## How it showed

Under `--subject-connections 1` or a tight `--max-groups`, a stopping node's consoles were stale for over a second.

## Cause

The forerunner kept its place for a second after the client had left, so the client was refused.

## Fix

At an `overloaded` in that second, the client closes the forerunner and dials the same node again at once.

## Test

The two protocol cases "a forerunner gives way if it has the last room".

## Cost

One more connection for such a client.
