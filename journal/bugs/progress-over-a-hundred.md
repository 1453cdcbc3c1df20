# A restore's progress could pass 100%

## Who found it

A tester of the operator's tools, a model.

## How it showed

`restore --url` printed a share of over 100%.

## Cause

The total counts vertices and edges, and one that is too large for a request goes as several changes.

## Fix

The total rises with the count.

## Test

`ProgressTest`.

## Cost

None.
