# A change of zone moved the instant

## Who found it

The tester of what a query means, a model, which compared answers with Neo4j 5.26.

## How it showed

A datetime that was stored with an offset which the node's rules don't give its zone moved by an hour when it was converted or truncated, and a day after it had 23 hours.

## Cause

The functions took the stored local time apart and resolved it again under the node's rules, which dropped the offset.

## Fix

Every function, operator and component first brings such a value to the node's rules by its instant (`Compounds.current`). Components are included so that `d.day` and `date(d)` agree with `truncate`. The stored value stays as it is, which also mends values that are stored already.

## Test

`EditionsTest` has the answer at level 2 and at level 3.

## Cost

Commits follow the fix from feature level 3. Speed was not measured. Each use of a datetime with a named zone looks its offset up once more.
