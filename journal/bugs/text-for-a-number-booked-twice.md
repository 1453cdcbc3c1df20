# Text for a number booked a truck twice

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1. The manual warned of it.

## How it showed

A console sent its hours as text. The comparisons of a `none` guard were null, the guard held, and `toInteger` stored a second shift.

## Cause

Nothing made a write declare its parameters' types.

## Fix

`UntypedParameters` finds each parameter that reaches a comparison by order as it was given, where null could make a guard hold. An equality counts if a statement converts that parameter to a number.
It must be declared, fixed, or tested by a `some` guard against something that has a type. `define` refuses the write otherwise, and consoles get `forbidden` for a stored one.

Rewriting the comparison to fail on a mismatch would have needed no change of definitions, but no index could have answered it.

## Test

`UntypedParametersTest` and `UntypedGuardTest`.

## Cost

A stored write with such a guard needs `types` before the upgrade.
