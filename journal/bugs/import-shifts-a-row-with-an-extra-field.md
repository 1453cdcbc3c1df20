# A row with a stray separator loaded under the wrong columns

## Who found it
The tester of the connectors and tools, a model.

## How it showed
Under `id,name,city,balance,note`, the row `2,Bob,York,1,234.50,` stored a balance of 1.

## Cause
Blank fields after the last column were forgiven row by row.

## Fix
A row is refused if it has more fields than both the header's line and another row of its file. If every row has the same stray separator and an empty last column, the file can't be told from one that ends each row with a separator, and still loads.
At first that also refused rows whose quotes show that nothing has shifted. A separator splits a value into two unquoted fields, so only a row with two such fields side by side counts now.

## Test
`MisreadsTest.aStraySeparatorIsRefusedThoughTheLastColumnIsEmpty` and `aNeedlessSeparatorIsFineWhereQuotesShowThatNoValueHasShifted`.

## Cost
A file in which only some rows end in a needless separator is now refused, unless their quotes settle it.
