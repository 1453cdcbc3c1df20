# A feed at a compacted place kept dropping its client's healthy connection

## Who found it

The tester of a fix, a model.

## How it showed

With one voter paused, the client's other group was stale for 11 s of 30.

## Cause

The search for history dialled the silent node in every round, with the client's only connection.

## Fix

An address is dialled once, as in 0.3.0. If it gives no answer, a side connection tries it each second, and the client goes there only after a greeting.

## Test

The protocol case "a node that was dialled but gave no answer is asked again once it greets a side connection".

## Cost

During a search, a side connection to each silent node and one request each second. The first dial still interrupts other work for up to 2 s. Speed was not measured.
