# A constraint's trial refused a commit

## Who found it
A tester of the last fixes to constraints, a model.

## How it showed
Ten `CREATE CONSTRAINT` statements got `overloaded`, so no constraint existed. A stage that would take a graph of 16 MiB from 1 MB to 10 MB then got `graph_full`.
After 60 such statements, a stage of 100,000 vertices got `too_large`. The bug is new at feature level 9.

## Cause
`StepCheck.countKeys` counts every trigger, those of trials too.

## Fix
From feature level 10, the keys of adopted constraints are also counted apart. If only the trials' keys take a commit past a limit, the trials end, and give up their indexes.

## Test
`ManyKeysTest.trialsGiveWayToACommitThatOnlyTheirKeysTakePastTheGraphsLimit` and `andToOneThatTheyTakePastTheLimitOnKeys`. Both failed before the fix.

## Cost
A `CREATE CONSTRAINT` that is running beside such a commit gets `overloaded`.
