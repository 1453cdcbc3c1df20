# A burst of connections made a voter exit

## Who found it
The tester of staying up, a model.

## How it showed
Under `ulimit -n 1024`, with a busy socket thread, bursts of 3,000 connections left no descriptor for the log's next segment. The voter exited.

## Cause
A connection was counted on its own thread, after the port had accepted it. So the port took the descriptors that are kept for files.

## Fix
`Acceptor` counts descriptors where they are taken, and stops accepting at the limit until a connection has closed.

## Test
`AcceptorTest`.

## Cost
On a node at its limit, new connections wait in the kernel's queue while a socket thread is busy.
