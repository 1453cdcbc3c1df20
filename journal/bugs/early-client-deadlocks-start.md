# A connection during start could deadlock a node

## Who found it
The tester of replication and storage, a model.

## How it showed
About one start in a thousand never answered on the client port, and `SIGTERM` did not end it.

## Cause
Netty's `HttpHeaders` and its subclass `EmptyHttpHeaders` initialize each other. The warm-up thread began at one end, and a socket thread at
the other.

## Fix
The main thread initializes both first. A scan of our, Netty's and JRaft's initializers for direct uses of a subclass found two more, both
of a nested class that only its parent creates.

## Test
`OperatorTest.theHttpHeadersAreInitializedBeforeAClientOrTheWarmUpCanRace`.

## Cost
Not measured.
