# A parameter of 900,000 rows killed a small node

## Who found it

The tester of staying up under stress, a model.

## How it showed

A commit of 12 MB ended a node with a heap of 512 MiB. With smaller heaps it ended all three voters.

## Cause

Binding a parameter copied every map, at the port and again in the log. Encoding it copied them once more. Nothing counted any of that.

## Fix

A map is copied only if one of its values must be widened, and rows are sorted one at a time as they are written. The log pays for the parameters' memory before it decodes them.

## Test

`QueryMemoryTest.parametersCountBeforeTheyAreDecoded`.

## Cost

The charge takes effect at feature level 3. Speed was not measured.
