# A constraint's trial refuses a commit

## Who found it
A tester of the last fixes to constraints, a model.

## How it showed
Ten `CREATE CONSTRAINT` statements got `overloaded`, so no constraint existed. A stage that would take a graph of 16 MiB from 1 MB to 10 MB then got `graph_full`.
After 60 such statements, a stage of 100,000 vertices got `too_large`. The bug is new at feature level 9.

## Cause
`StepCheck.countKeys` counts every trigger, those of trials too.

## Fix
**None; it is still a known issue.** It was found shortly before the release, and no fix was tried.
It could count the trials' keys apart, and end the trials when only they take a step past a limit. That changes the outcomes of commits, so it needs a new feature level.

## Test
`testing/known-issues/staying-up/trial-refuses-a-commit.js` shows the bug.
