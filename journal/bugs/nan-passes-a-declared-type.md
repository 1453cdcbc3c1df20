# NaN passed a declared type, and then a `none` guard

## Who found it
The tester who built a control room from the manual, a model.

## How it showed
A named write declared `$end` as `INTEGER | FLOAT`, and guarded against shifts that overlap. A JavaScript call with `Number("12h")` booked a truck that was taken.

## Cause
NaN is a float, and compares with nothing. So the guard found no row, as it does for a value of the wrong type.

## Fix
A call gets `bad_request` if a parameter with a declared type is NaN, or a list that holds one. Constraints on stored values are as they were.
The first fix left out maps, which a tester of it noticed. They are searched too now.

## Test
`CallerTest.nanIsOfNoDeclaredType`.

## Cost
A definition that is meant to take NaN has to leave that parameter's type out.
