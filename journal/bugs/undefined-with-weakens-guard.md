# `with: undefined` was left out of a guard

## Who found it

The later tester of the clients and connectors, a model.

## How it showed

A guard with a misspelt variable only asked that the truck exists, and a busy truck was booked.

## Cause

The JavaScript encoder refused `undefined` inside a guard's fields, but left out a whole field.

## Fix

It refuses an undefined `with`. The other fields of a guard are either harmless to leave out, as `params` is, or missed by the node.

## Test

"what JSON would turn into something else is refused" in `values.test.js`.

## Cost

A program that passes `with: undefined` on purpose must leave the field out.
