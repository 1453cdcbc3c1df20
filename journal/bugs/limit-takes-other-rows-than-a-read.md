# A statement took other rows than its read, or took them in another order

## Who found it

The testers of what a statement means and of the leader's decisions, both models. Releases 0.8.0 and 0.9.0 have it, and their manual had a caveat for a part of it.

## How it showed

Ten pages of `WHERE a.balance > 0 WITH a SKIP $skip LIMIT 100` paid 191 of 1,000 accounts more than once, and 709 never. A statement deleted other rows than its guarded preview showed.
One committed where its read failed, on a dropped row or on a flag that held a text. With no `LIMIT`, the row that a `MERGE` took first depended on which indexes there were.

## Cause

With no `ORDER BY`, a walk stopped after enough rows in its range's order, and the slice then cut those in another order. A statement stopped whether or not a later row could fail.
A flag became an index's group for true or false, which left other values out. A write took tied rows as the plan gave them.

## Fix

- A walk stops only if it goes in the slice's order. For a range whose rows go by id, `RangeById` lists the range and walks the ids in step, until one of them ends.
- It also has to know that no row which it leaves out fails. `Risks` lists the parts that could. One that is the same for all rows is tried once. For a flag, the walk first takes every vertex whose value is no boolean, from an index. With any other risk it doesn't stop.
- A write sorts tied rows by the variables that identify them, and a `MERGE` sorts its matches.

## Test

`WritesAtSizeTest` holds random statements to the naive evaluator's rows, order and errors. `WalksTest` runs the usual queues and backfills on 90,000 vertices.
Its case `WHERE j.id % 7 = 6` before a `LIMIT` could fail on a later row, so it now stands after a first `LIMIT`.

## Cost

A statement that computes with a property before its `LIMIT` reads all its rows, and is `too_expensive` if they are many. A long range with a `LIMIT` may need an `ORDER BY` on its property.
A range with no `ORDER BY`, and each flag, takes one more index. A console's statement that tests a bare flag under a policy reads all the vertices that the policy finds. None of this was timed.

## Wrong guesses

We let guards that can't stop use the same walks as statements. `TenantsTest` then showed that a walk for `IS NOT NULL` takes a step for each different value, hidden ones included. Statements had that leak already. No walk goes by that test now if its vertex may be hidden.
