# After a pause of the leader, a true long guard was refused for good

## Who found it

The tester of the core, a model.

## How it showed

After 3 s of SIGSTOP a commit got `too_expensive`, with "no group on this connection has the id 1" or "more than 3 s to evaluate", and so did its retries.

## Cause

The guard's group ended with `unavailable`, and the refusal of a later `sync` replaced that. And the 3 s for evaluating were taken from a clock that ran on during the pause.

## Fix

`GuardConsole` keeps its first failure. `LongGuards` counts 30 looks at the views, 100 ms apart, so a pause is one look.

## Test

`GuardConsoleTest`, `LongGuardsTest.aPauseOfTheLeaderIsNotTheViewsTime`

## Cost

A timer every 100 ms for each guard whose views are starting.
