# Python's closed `Client` said that a repeat never applies

## Who found it

A tester of the changes to the clients, a model.

## How it showed

A repeat of an applied commit got `unavailable` from a blocking client that had been closed. Release 0.11.1 has the bug.

## Cause

The stopped event loop refused the call before anything had asked whether the commit was in doubt.

## Fix

`Client.commit` gives `unknown_outcome` there if the commit names a `cluster`, or if the client has a doubt about its key.

## Test

`test_a_closed_client_keeps_a_repeat_in_doubt`.

## Cost

A loop that repeats a commit must end when its client is closed, as the manual says.
