# A MERGE with a subquery could not create

## Who found it
The author of [compiled statements](../compiled-statements.md), a model, with random statements that were to compare two evaluators.

## How it showed
`MATCH (a:A) MERGE (t:Tally {edges: COUNT { (a)-->() }})` was refused with `internal` whenever no such vertex existed. Nothing was applied.
In 0.8.0 that takes a statement that reads `$auth` or runs under policies.

## Cause
A `MERGE` holds its properties twice: as the conditions of its match, and as those of what it creates. Only the first were planned, and plans go by identity.
That was enough while both were the same objects. The checker now rewrites statements, which copies them apart.

## Fix
Both are planned. A statement is now compiled whole when it arrives, so a part without a plan would show at once. The editions of old logs rewrite nothing, and never had the fault.

## Test
`StatementFormsTest.aMergeCreatesWhatItsSubqueriesGive`.
