# A name that passed to another column or enum value still went unseen

## Who found it

The tester of a fix to the follower, a model.

## How it showed

While the follower was down, a column that came after a generated one lent its name to a new column. Or an enum's value was added, used, renamed and added again, by a migration that had begun before the use. The graph kept wrong values.

## Cause

The check of the columns' order allowed a place for a generated column that is never sent. The check of enums took the order of transactions' numbers for that of their commits.

## Fix

A generated column counts only if the publication sends it. Where the catalog can't tell, the rows now do: if a column's place is not certain, or its enum has two values that the stream may not have reached, `Audit` compares that column in the rows that the backlog wrote. Up to 32 MiB of an audited backlog apply at one revision, since only each row's last state was compared.

The order of commits would have settled the enum, but PostgreSQL 15 and later don't send a transaction that changes only the catalog, and commit times are off by default.

**One form was [fixed later](enum-renamed-under-open-transaction.md), in another way:** the transaction that used the value commits only after the audit. Waiting for open writers would stall the follower behind any long transaction after a harmless migration, so that was not done. What is left to try is to keep the doubt in the bookmark until those transactions have ended, and to audit again when one of them arrives.

## Test

`FollowSchemaTest`: `aGeneratedOrDroppedColumnHidesNoLentName` and `anEnumsNameThatAnEarlierTransactionPassesOnStopsIt`.

## Cost

After such a migration the follower reads its backlog twice, and the table once if the backlog has rows of it. It applies nothing meanwhile, and waits if another migration has locked the table. Speed was not measured.
