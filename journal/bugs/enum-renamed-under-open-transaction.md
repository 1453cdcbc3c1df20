# An open transaction brought an enum's old name into the graph

## Who found it

The model that was fixing the follower.

## How it showed

A value was added, used, renamed and added again. The transaction that used it committed after the follower had compared the rows, and the graph kept the old name.

## Cause

The audit compared rows in a snapshot, which doesn't show an open transaction.

## Fix

The catalog settles it, with no audit. PostgreSQL can send an old name only while it keeps that version of the value's entry. No query can read the version, but `currtid2` follows the chain from each place in the file to the present entry, and so tells which values were renamed. A new value beside a renamed one stops the follower. So does a renamed one inside a composite or a range, whose text nothing checked.

Keeping the doubt in the bookmark, and auditing again, was not built. It would have kept [the audit's memory](enum-audit-fills-heap.md), and still have seen only each row's last state.

`currtid2` is not in PostgreSQL's manual. It is there for the ODBC driver, and was tried on versions 15 and 18.

## Test

`FollowSchemaTest`: `anOpenTransactionDoesNotBringAnEnumsOldName` and `anEnumsOldNameDoesNotHideInAComposite`.

## Cost

One pass over `pg_enum` when an enum gets a value; not measured. A new value that is renamed, beside another new one, now stops the follower even if no row used it.
