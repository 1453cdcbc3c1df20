# A lookup by a map stalled the log

## Who found it

The tester of what a commit does, a model.

## How it showed

`MATCH (l:Load {fee: row})`, written for `row.fee`, stopped all commits for minutes.

## Cause

Every map had the index hash of the number 0, so each lookup read every vertex with that value, and no budget counts such vertices. Floats, booleans and times likewise shared hashes with values of other types.

## Fix

The process's secret seed now enters the hash of every type but integers. That changes no outcome, so it also mends the replay of older entries.

## Test

`IndexTest.aValueOfOneTypeHashesApartFromThoseOfAnother`.

## Cost

None in formats, since these hashes are never stored. Speed was not measured.
