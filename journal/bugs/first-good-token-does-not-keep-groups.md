# A good token that no node saw did not keep groups

## Who found it

A tester, a model.

## How it showed

A client began with no node in reach. Its source gave a good token and then bad ones, and its group ended.

## Cause

Only a token that a node had accepted counted as good.

## Fix

A client can't check a signature. So a token also counts if it had not expired when it came, and was replaced before any was refused.

## Test

The protocol case "groups outlast bad tokens after a first that no node was there to see", and the one after it.

## Cost

If that first token was bad too, groups wait instead of failing. The connection's status is `refused` meanwhile.
