# `watch` and `commit` exited with 0 though their output was lost

## Who found it

The tester of the import, a model.

## How it showed

On a full disk `watch` stopped in silence, and `commit` lost what it had returned.

## Cause

Each command had to check standard output by itself, and these didn't.

## Fix

The entry point checks it for all. The message says that the command has run, since a commit has applied by then.

## Test

`CommandsTest.aCommandFailsIfItsOutputIsLost`

## Cost

`abreast watch | head` now exits with 1, as `query` does.
