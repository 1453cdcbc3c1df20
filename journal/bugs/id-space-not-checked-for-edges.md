# An edge was linked to a vertex of another id space

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`:END_ID(Customer)` 1 was linked to Staff 1, as both were Person.

## Cause

A space was turned into its label, and then forgotten.

## Fix

An end that the files have only in another space is dangling.

## Test

`MisreadsTest.anEndIsNotFoundInAnotherIdSpace`.

## Cost

None that is known; not measured.
