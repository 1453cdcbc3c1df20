# `status`, `views` and `define` exited with 0 though their output was lost

## Who found it

The tester of the operator's tools, a model.

## How it showed

`abreast define --json > names.json` exited with 0 on a full disk.

## Cause

Each command had to check standard output by itself, and these didn't.

## Fix

The entry point checks it for all. The message says that the command has run, since a commit has applied by then.

## Test

`CommandsTest.aCommandFailsIfItsOutputIsLost`

## Cost

`abreast watch | head` now exits with 1, as `query` does.
