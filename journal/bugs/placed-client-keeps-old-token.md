# A client that went back to its first node kept the older token

## Who found it

The tester of the clients, a model.

## How it showed

The token source gave another user's token while a new client tried the node that it had been sent to. That node did not answer, and the client read and wrote as the first user.

## Cause

A new token went only to the connection that was being tried, and the one held in reserve was later used as it was.

## Fix

Both clients close the spare connection when a new token comes.

## Test

The protocol case "a client never goes back to a connection that has an older token".

## Cost

Such a client dials once more.
