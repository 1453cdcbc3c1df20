# `unchanged(state)` guarded another query

## Who found it

The tester of the client libraries, a model.

## How it showed

A state showed truck 17's shifts. A modify then pointed that member at truck 18, whose rows were equal. `unchanged` of the old state now had
truck 18's parameters, and truck 17 was booked twice.

## Cause

The JavaScript client notes a result's query by the result object, and it kept the old object for a new query with equal rows.

## Fix

A member with a new query always gets a new result object. Its rows may still be the old ones. Java's state carries its queries, and was right.

## Test

"A state guards the query that it showed", in `node/protocol/cases/groups.json`, which both clients play.

## Cost

None.
