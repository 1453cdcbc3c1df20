# `timeoutMs: Infinity` ended every request at once

## Who found it

The tester of the clients and connectors, a model, from an earlier tester's lead.

## How it showed

A commit failed with `unavailable` after 1 ms.

## Cause

A JavaScript timer past 2^31 ms fires at once.

## Fix

The timeout is capped there, at over 24 days.

## Test

`watch.test.js`: a timeout that no timer can hold does not end at once.

## Cost

None.
