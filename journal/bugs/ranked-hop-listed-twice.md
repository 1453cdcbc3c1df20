# A ranked hop paid for its listing twice

## Who found it
A tester, a model, before the release of 0.10.0, by finding the largest statement that each release accepts.

## How it showed
With `WHERE v.s + v.t = 'xy'` before `ORDER BY v.k LIMIT 1`, a statement got `too_expensive` at 33,000 edges. Release 0.9.3 took 54,000.

## Cause
The [scan](../ranked-hops.md) found texts where its check wants numbers. The hop then listed the same edges again.

## Fix
It crosses the edges that it has scanned, and the statement takes 54,000 again.

## What stays
A scan pays a step for each edge and each property in a sum or a flag, though an earlier condition might have rejected the row without reading those. With four such properties, a statement takes 32,000 edges where 0.9.3 took 54,000.

## Test
`RankedHopsTest.itListsTheEdgesOnlyOnceThoughItHasToCrossThemAll`.
