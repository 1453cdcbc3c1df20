# A swap in brackets still lost a value

## Who found it

The tester of the first fixes to Cypher's meaning, a model.

## How it showed

`SET t['a'] = t['b'], t['b'] = t['a']` stored one value twice. The [first fix](set-swap-loses-a-value.md) also joined the items of two aliases of a vertex, and skipped the error of a value that a later item replaced.

## Cause

A string in brackets had become a parameter by then, subjects were compared after names were resolved, and the map kept one value for each name.

## Fix

Any constant string names a property, subjects are compared as written, and every value is computed.

## Test

`EditionsTest`.

## Cost

Not measured.
