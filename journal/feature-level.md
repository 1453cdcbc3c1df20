# The feature level

## The problem

Release 0.3.0 changes what apply does: its digest, its refusals and its values. During a rolling upgrade, two voters that
apply one entry by different rules would hold different graphs. And 0.2.0 is already out, so whatever it meets must be harmless
to code that can't be changed.

## Where the level is

| Option | Why not, or why |
| --- | --- |
| A special commit that raises it | Replicas see only blocks, so it would need a revision. A new cluster's first commit would be revision 2. Not built. |
| On every entry, block and checkpoint, as its format's version | Chosen. It needs no revision and no extra byte, and 0.2.0 already refuses another version of each, by name. |

The price is that a replica learns of a new level only with the next block. So it can't decide whether a commit is allowed yet.

## A commit that needs the new level

The first plan was for the node that takes the request to refuse it by its own graph's level. That fails on an empty replica,
which can't tell a new cluster of 0.3.0 from one of 0.2.0. If it guesses wrongly, the commit reaches old voters and halts them all.

So such a commit travels in an envelope: an empty commit whose deadline passed before 1970, with the real one behind it, where
0.2.0 never reads. Every release refuses it alike at level 1, and changes no state. That costs 15 bytes, on those commits only.
The fields for order, which level 1 may simply ignore, are a trailer in the same unread place.

## The graph's limit

Real memory differs between voters, with history, free lists and indexes, so it can't decide an outcome. The limit is on a size
that is summed from the data. It rides on each entry, like the level. Writer names were the hard part: each voter frees idle ones
at its own pace, so a count of cells would differ. They are counted by the minute of their last activity instead, and a minute
stops counting before any of its names may be freed.

Refusing new names whenever the graph is full was rejected: every client draws a new name, so nobody could delete.
