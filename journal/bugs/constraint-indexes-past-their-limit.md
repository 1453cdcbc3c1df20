# Commits took a constraint's indexes past their limit

## Who found it
A tester, a model, by reading the code before its release.

## How it showed
A commit gave a label with a unique property to vertices of 300 first labels. The voter then kept 301 indexes, which is more than a node has places for.
`abreast restore` of its backup into a running cluster failed with `too_large`.

## Cause
The limit of 128 was checked only when a trial began.

## Fix
It is also checked when a constraint is adopted, and when a commit brings two labels together for the first time.

## Test
`ConstraintsTest.noCommitTakesTheIndexesPastTheirLimit` and `aTrialThatComesToNeedTooManyIndexesRefusesNothingAndFails`.
