# A later import merged its edges into earlier ones in silence

## Who found it

It was known from [the design of parallel edges](../import-and-export.md#parallel-edges).

## How it showed

Two files of payments had no ids. The second import overwrote the first one's payment between the same accounts, and said nothing.

## Cause

A row with no key is named by its ends and its number within one command.

## Fix

The merging stays, and only the silence ends: the import counts such rows, and names the first.

No rule can be right for every user. After `1,2,10`, the file `1,2,20` may be a corrected amount or a second payment, and the bytes are the same. Adding an edge would double every corrected row. Refusing would stop the reload of an edited file, which the manual promises, and would still merge two equal payments.

## Test

`ImportRerunTest.rowsThatMeetTheEdgesOfAnEarlierImportAreCounted`.

## Cost

If the graph has edges of a type already, the import reads its files once more, and makes a read for each 2,000 rows. That was not measured.
