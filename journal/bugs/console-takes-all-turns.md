# One console took the log's time and every turn to be read

## Who found it

The tester of tokens and tenants, a model.

## How it showed

While one console kept calling a long named write, another tenant's write took seconds or got `overloaded`. While 100 connections of one subject stalled in large requests, another's large request got no answer.

## Cause

Both went to whoever asked at the right moment, and the subject that asked most often won.

## Fix

From feature level 4 each subject has a debt of steps of its own, [counted in the log](console-fills-outcomes.md). With n subjects in debt, each pays off 3/(3n+1) of the log's rate,
so together they stay under it, and the debt of the whole log drains. That holds for a minute after a long commit has come while another subject was in debt.
At first it always held, and a console that had the log to itself took 7.8 s instead of 5.8 s for 500 long writes. A node could not pace this, since it does not learn how many steps a commit took.

`MessageMemory` lets a subject that already holds a message take another only if it then has at most twice the free room. That covers unsent answers too, and requests over HTTP, whose token is read before the body.
A subject that is past its share loses only its own stalled connections.

## Test

`SubjectSharesTest.itLeavesTimeForOthersAndStillGetsMostOfIt` and `itsDebtLastsThroughARestartAndOneWaitIsEnough`, and `MessageMemoryTest`.

## Cost

While others make long commits too, a subject gets at most 750,000 steps a second instead of 1,000,000, with the same burst. On a heap under 768 MiB it sends one large request at a time instead of two.
