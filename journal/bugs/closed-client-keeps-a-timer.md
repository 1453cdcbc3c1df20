# A program did not exit after it had closed its client

## Who found it

The fixer of the long lists, a model, when a new test never ended.

## How it showed

The client was closed while a list was changing its pages.

## Cause

The timer that watches a change was set again each second until the change ended, and a close ends none.

## Fix

The close clears that timer.

## Test

"a client that closes while a list changes leaves no timer" in `pages.test.js`.

## Cost

None.
