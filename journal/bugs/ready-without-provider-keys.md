# A node with no keys called valid tokens `unauthorized`

## Who found it

The tester of tokens and tenants, a model.

## How it showed

Two voters restarted while the provider was down. Clients that met both ended their groups for good, though the third would have served them.

## Cause

An empty set of keys looked like a set that lacks the token's key.

## Fix

Until one fetch has worked, the provider's tokens get `unavailable`, so clients move on. The node stays ready for the cluster's own tokens.

## Test

`ProviderTest.anAnswerThatNeverEndsIsGivenUpAndNoTokenIsBlamed`.

## Cost

None.
