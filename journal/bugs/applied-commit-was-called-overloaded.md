# A commit that had applied was answered `overloaded`

## Who found it
The tester of the record under faults, a model, on 0.11.1.

## How it showed
Slow downloads had filled a node's room for answers. A commit over HTTP that returned 800 KB got `overloaded`, which says that nothing was applied, and was made four times.

## Cause
The connection put that refusal in the place of any long reply.

## Fix
A reply says what takes its place, and for a commit that has applied it is `unknown_outcome`. Sending the rows anyway would have left their memory with no bound.

## Test
`ReplyTest`.

## Cost
Without a writer and a seq, the rows are lost to the caller.
