# A malformed regular expression kept a read running for a minute

## Who found it
The tester of an earlier fix, a model.

## How it showed
A read of 3,000 rows with an expression of 1,980 unclosed brackets kept a core busy for 60 s.

## Cause
The price of a match was worked out before the expression was compiled. That is quadratic in unclosed brackets, was not charged, and was repeated for each row.

## Fix
Views and reads pay for compiling, compile, and only then price the match, as the log does. The log's steps are unchanged.

## Test
`CheapQueriesTest.aMalformedRegularExpressionFailsBeforeAnyMatchIsPriced`.

## Cost
None is expected. Not measured.
