# Commands ignored a new token in their file

## Who found it
The tester of the connectors and tools, a model.

## How it showed
The follower exited when its token expired, though `--token-file` held a new one.

## Cause
The file was read once.

## Fix
A command's client reads it again whenever it renews its token. A pipe is still read once.

## Test
`TokenFileTest`.

## Cost
None.
