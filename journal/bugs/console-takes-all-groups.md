# One console took all of a node's groups

## Who found it

The tester of tokens and tenants, a model.

## How it showed

A page leaked subscriptions until they reached `--max-groups`, or filled the memory for requests. Every other subject's groups then got `overloaded`.

## Cause

Both limits had only a total.

## Fix

A subject's account counts its groups and the bytes of their requests, and a console is refused once its subject holds more than twice what is free (`Shares`).
A reserved last quarter was the first idea. It needs a line between holding little and holding much, and a few subjects just under that line can still take everything.

## Test

`SharesTest`.

## Cost

One subject alone gets two thirds of a node. Other roles are served as before. Speed was not measured.
