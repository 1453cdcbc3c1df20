# A ranking lost its first rows if some strings ended in NUL

## Who found it
The tester of the operators and indexes, a model.

## How it showed
With the codes `A1` and `A1\0`, `ORDER BY code, price LIMIT 3` gave other rows once its index was built. Releases 0.7.0 to 0.9.0 have the bug.

## Cause
An index's key drops its last zeros, so the two strings lie mixed. A ranking ranks strings around the first that it meets. If that one had the NUL, it ranked them apart, and ended its walk too soon.

## Fix
The origin is cut at its first NUL, so strings with one key have one rank.

## Test
`AssumptionsTest.aRankingTellsApartTheStringsThatItsIndexDoesNot`, in both directions.

## Cost
Strings that are alike up to a NUL and for five bytes after it now tie in rank, so a ranking looks at all of them. Not measured.
