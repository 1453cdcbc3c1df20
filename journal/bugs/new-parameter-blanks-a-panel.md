# A panel lost its rows if its parameter changed while a faulty query was looked for

## Who found it

The tester of the fixes to the clients, a model.

## How it showed

The panel rendered "Loading", and unmounted its children.

## Cause

The provider waited for neither the panel's old query nor its new one. Besides, the hook forgot its old query, since the ended group no longer had it.

## Fix

The provider waits for every query that is wanted, and the hook remembers those whose rows are still shown.

## Test

`react.test.js`: a panel whose parameter changes at each step of the search. The tester's cause explained only two of the four steps that failed.

## Cost

A panel that mounts during the search delays the others' turning live by its own round trip.
