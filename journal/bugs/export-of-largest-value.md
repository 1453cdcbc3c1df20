# A value that just filled a request could not be imported from an export

## Who found it

The tester of the operator's commands, a model.

## How it showed

`import` refused the line as too large.

## Cause

The bookmark and the client add some hundred bytes to each commit.

## Fix

A line that is safe to repeat, and too large with those, is posted by itself over HTTP. The bookmark follows in its own commit.

## Test

`DataTest.aValueThatFilledARequestIsImportedFromAnExport`.

## Cost

None.
