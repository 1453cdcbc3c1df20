# After a rolling upgrade, a live console had a deleted row and lacked a real one

## Who found it
The tester of the operator's commands, a model.

## How it showed
A console that was open during an upgrade from 0.2.0 resumed with no snapshot. The new node's deltas go by position, and landed on rows that the old release had ordered differently.

## Cause
A group's fingerprint holds `Roster.SEMANTICS`, which must rise when an answer changes. Release 0.3.0 changed answers and left it alone.

## Fix
The number is now 3, so a console of either earlier release gets a snapshot. A test ties the number to the answers of about 900 queries: every function, random queries of
each kind, and one for each known change. The queries are stored as text, since a change to a generator would otherwise excuse recording them again.

## Test
`SemanticsTest`. Run on 0.3.0, it reports this release's changes to Cypher. It compares reads only, so a fix to a live view alone still needs its author to raise the number.

## Cost
Each console gets one snapshot when it first reaches an upgraded node.
