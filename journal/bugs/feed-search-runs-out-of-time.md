# The search for history ended before a healthy node was asked

## Who found it

The tester of the clients, a model.

## How it showed

After an outage, with a timeout of 2 s, 5 of 30 feeds ended with `compacted` though a replica had their place.

## Cause

Each move waited out the back-off of failed connections, and the timeout ended the search wherever it was.

## Fix

A move to a chosen address waits at most 50 ms, and the timeout ends the search only between rounds.

## Test

The protocol case "the timeout does not end a search before each address has been dialled", in both clients.

## Cost

A search can outlast the timeout by one round.
