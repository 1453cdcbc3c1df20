# A voter that 0.11.1 has replaced is not counted

## Who found it
A tester of the changes to voters, a model.

## How it showed
A standby replaced a founder under 0.11.1. After the upgrade no voter was listed as replaced, so a second standby replaced another at once. With that one emptied and the third on an old disk, the founders gave a revision out again.

## Cause
0.11.1 logged a replacement as an addition and a removal, which can't be told from an operator's. By our reading, a voter that still runs 0.11.1 also drops the list of replaced voters at its next checkpoint.

## Fix
None: this is a known issue. The changelog has a step for voters that were replaced before the upgrade.

## Test
None.

## Cost
The operator must know which voters were replaced before every voter ran 0.12.0.
