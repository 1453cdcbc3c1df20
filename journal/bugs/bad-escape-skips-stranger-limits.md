# A broken escape in the URL escaped the limits on strangers

## Who found it

The tester of tokens and tenants, a model.

## How it showed

`/v1/ws?label=100%` got its upgrade, and then had neither the 10 s to show a token nor the limit of 16 KiB. Sixty such connections kept a writer's large commits out.

## Cause

The query was parsed after the handshake, when the old handlers were gone and the new ones were not yet there. It threw, and nothing closed the connection.

## Fix

The query is parsed before the handshake, and a broken one gets 400.

## Test

`ClientPortTest.aHandshakeWithABrokenEscapeIsRefused`.

## Cost

None.
