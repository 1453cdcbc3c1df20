# After a token of another subject, a commit passed the connection's earlier ones

## Who found it
The tester of the core, a model.

## How it showed
One connection sent 30 writes as ann, then bob's token, and one more write. That one applied ninth, and the earlier ones overwrote it. Commits with `follows`, as the client libraries send them, were safe.

## Cause
A console's commits wait in their subject's queue. One of another subject or role goes through another queue, or none.

## Fix
When a token takes a connection out of a subject's queue, its next requests wait until the open commits have their answers.

## Test
`SessionTest.aNewSubjectsRequestsWaitForTheCommitsOfTheLast`.

## Cost
Reads after such a change of token wait for those commits too. A renewal for the same subject waits for nothing.
