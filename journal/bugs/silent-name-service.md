# A silent name service held up a follower after a failover

## Who found it
A tester of the fixes to replication, a model.

## How it showed
The name service dropped its packets, and the leader was killed. The surviving follower took no commits for 3.1 s.

## Cause
The JVM uses its last answer only once the look-up has failed. The follower's dial waited for that until the link was given up.

## Fix
A dial uses the last answer if the new one takes over 200 ms. The look-up goes on, and its answer serves the next dial. A first version kept
answers by host and port, and missed, since a node has several ports.

## Test
`NamesTest`.

## Cost
With a slow name service, the first dial after a node has moved goes to its old address.
