# A loop that repeated a saved commit sent it as the next user

## Who found it

A tester of the changes to the clients, a model.

## How it showed

Ann's reloaded page repeated her saved commit while the network was down, and Bob signed in. The waiting call failed with `unknown_outcome`, so the loop called again, and the commit applied a second time as Bob's. Release 0.11.1 has the bug.

## Cause

Only the call kept its user. What the client remembers of the key had a user only once this client had made an attempt.

## Fix

A key that is in doubt from the start keeps the subject of its first call. Under another subject, a repeat isn't sent, and is treated like [any former user's commit](commit-applied-after-its-user-changed.md). The roles above `console` share their writer names, so one subject may move among those.

## Test

The protocol cases "a repeat from a new client is not sent as the next user, however often it is called" and "a console's repeat is not sent once its subject has a higher role".

## Cost

Two users of one client can't use the same `writer` and `seq` while the first one's commit is unsettled. A new client can't tell whose commit was saved, so the manual asks the program to repeat it as the same subject.
