# Requests were lost at the limit on open files

## Who found it

A tester of the core, a model.

## How it showed

With 1,024 open files and 2,000 clients at once, 6 to 32 connections stayed open with no answer.

## Cause

A new connection took the descriptor of a stranger that had just been closed, and got its stale event. So it was read while it waited in the accept queue, where no handler took the bytes.

## Fix

The bytes are kept, and passed on once the connection is set up.

## Test

`ClientPortTest`.

## Cost

A waiting connection may hold one read.
