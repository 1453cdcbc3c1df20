# A value of over 16 MiB stopped the follower

## Who found it

The tester of the PostgreSQL follower, a model.

## How it showed

An insert of a `bytea` of 9 MB stopped it, and `--recopy` then left the whole column out.

## Cause

No vertex can hold over 16 MiB, and the mapping had no form for such a value.

## Fix

Such a value is cut as long ids are, with a warning. That was [rejected before](stops-on-legal-data.md) as a state that PostgreSQL never had. But the zero character sets the result apart from every text of PostgreSQL, and the digest names the one value that it stands for, so it is a mapping like any other. Base64 would only have moved the limit.

Values that only add up to the limit still stop the follower. Cutting the largest of those [was tried and undone](cut-value-stays-cut.md).

## Test

`FollowTest.onlyAValueThatFitsNoVertexIsShortened`

## Cost

A new copy with the default mapping now has such columns, and no longer scans for them. Speed was not measured.
