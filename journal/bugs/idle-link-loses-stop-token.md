# A firewall that forgot an idle link lost a stop token

## Who found it
The tester of replication and storage, a model.

## How it showed
With one voter dead, a follower got `SIGTERM`, left no token, and could not rejoin.

## Cause
A follower's own link to the leader carried nothing until the token.

## Fix
The follower keeps that link alive too, and logs it if no token was taken.

## Test
`ElectionTest.aFollowerKeepsItsLinksToTheOtherFollowerAndToTheLeaderOpen`, which used to assert that the leader got nothing.

## Cost
One small message a second from each follower.
