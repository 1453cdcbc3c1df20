# A ranking by the distance to an alias missed rows

## Who found it
The second tester of the live engine, a model, from a lead of the first.

## How it showed
Eight views of `RETURN t.to AS destination ORDER BY point.distance(t.from, destination) LIMIT $n` were wrong in every pushed state.

## Cause
As in [alias-in-sort-key.md](alias-in-sort-key.md): the alias was taken for a fixed centre.

## Fix
The same check covers a centre.

## Test
`AgreementTest.theyAgreeWhereAShortcutMayNotHold`.

## Cost
Such a ranking starts by a scan of its label, and uses no index of points. Not measured.
