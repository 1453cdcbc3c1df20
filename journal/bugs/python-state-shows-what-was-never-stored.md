# A Python state showed what its reader had put into it

## Who found it

The tester who built a hospital's beds from the manual, a model.

## How it showed

Appending to a list from `records()` changed the group's own row, so later live states had a value that the graph never had.

## Cause

Only the outer levels of a state were immutable. `unchanged()` shared the parameters in the same way, and so did `queries()` in Java.

## Fix

Rows hold lists and dictionaries that refuse changes, and `records()` and `unchanged()` give deep copies. Java's `queries()` is unmodifiable.

## Test

`test_a_reader_cannot_change_a_state`, and every `state` step of the protocol cases in Java.

## Cost

Code that changes a value of `rows` in place gets a `TypeError`. Each value of a result takes one more call, whose time was not measured.
