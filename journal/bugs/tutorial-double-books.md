# The manual's booking double-booked

## Who found it

The tester who built a control room from the manual, a model.

## How it showed

Ann had a bike from 10 to 12, and Bob booked it from `"11"` to `"14"`, as an `<input>` gives hours.

## Cause

A number compared with text is null, so the `none` guard found no overlap. That is Cypher's meaning. The examples trusted the parameters' types.

## Fix

All three examples check `0 <= $start < $end` in a `some` guard, and the page on names says why a definition must.

## Test

`ManualBookingsTest` reads the definitions from the manual, and books with every mix of types.

## Cost

None. Users who copied the example must change their own definition.
