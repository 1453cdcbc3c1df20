# `watchPages` on a closed client never answered

## Who found it

The tester of the clients, a model.

## How it showed

It gave neither a state nor an error.

## Cause

Every error was hidden while the client was closed.

## Fix

It is hidden only from a list that was open before the close.

## Test

`pages.test.js`.

## Cost

None.
