# Silent hints kept a client from the address that it was given

## Who found it

The tester of the clients, a model.

## How it showed

With three silent replicas, a console never dialled the healthy voter that it had been given.

## Cause

A hint that had not failed for 10 s came before any given address, and a silent dial takes up to 10 s, so one always qualified.

## Fix

The 10 s now count back from the first failure since a node last did useful work, so every address is tried before any is tried again. After that a given address gets a turn whenever it has rested for 10 s. Giving it every second dial was rejected: half of all clients would land on it after an outage.

## Test

The protocol case "silent hints do not keep the client from the address that it was given", in both clients.

## Cost

Not measured.
