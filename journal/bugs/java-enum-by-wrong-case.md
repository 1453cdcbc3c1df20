# Java read a string as an enum constant of another case

## Who found it

The later tester of the clients and connectors, a model.

## How it showed

`records` read "MW" as the constant `mW`.

## Cause

`RecordMapper` took the first constant that matched in any case.

## Fix

The exact name wins. Another case is accepted only if one constant fits.

## Test

`RecordMapperTest.constantsThatDifferOnlyInCaseNeedTheirExactNames`.

## Cost

None expected, and not measured. No format changed.
