# `abreast commit` said "try again" of a commit that had applied

## Who found it

The tester of the clients and connectors, a model, from an earlier tester's lead.

## How it showed

It exited with 4 after `unknown_outcome`, so a script that retries on 4 applied the commit twice.

## Cause

One code stood for all that a cluster can't answer.

## Fix

`abreast commit` exits with 6 after `unknown_outcome` and `outcome_forgotten`.

## Test

`CommandsTest.aCommitThatMayHaveAppliedHasAnExitCodeOfItsOwn`

## Cost

A script that looks for 4 or 3 in those cases must look for 6.
