# Two calls of randomUUID() gave one value, and one call gave two

## Who found it

The tester of what a statement means, a model. Release 0.8.0 has it too.

## How it showed

`collect(randomUUID()) AS ids, collect(randomUUID()) AS tokens` gave equal lists, so a secret equalled a public id. `nullIf(left(randomUUID(), 1), '0')` could store `'0'`.

## Cause

A grouping knew its keys and aggregates by their spelling. Several forms assumed that an expression may be computed twice, or once for many rows: `nullIf`, a chain of comparisons, the key of a lookup, the bound of a walk, and the merging of a chain's paths.
We found two more: a `MERGE` drew once to look and once to create, and an addition to a counter drew again if its amount was 0.

## Fix

A `Phrase` has the place of each call. `Draws` binds a random value that is used twice. No lookup, walk, merged path or counter takes one.

## Test

`UuidsTest`.

## Cost

A `MATCH` that compares a property with `randomUUID()` scans its label.
