# An upgrade file's mark lifted a stored policy

## Who found it

The tester of upgrades and recovery, a model, in release 0.11.1.

## How it showed

A definition used one name for two variables, first with a label and then without. The proposed file marked it, and consoles read and changed other tenants' rows. A mark also lifted a policy on a further label that had been added since the file was written.

## Cause

The labels that a text can come to were taken from its syntax, with one set of names for all scopes. Only the labels that it named were held against later policies.

## Fix

`OpenPatterns` reads the checked query, and a text that the checker refuses may come to anything. Any label's policy that the file doesn't list makes every mark on a label lapse. No mark is proposed if the cluster's schema shows that a named label shares a vertex with one that has a policy.

## Test

`ProposalTest` and `UpgradeFileTest.aMarkLapsesIfItWouldLiftALaterPolicy`.

## Cost

The schema is a sample, and `--from` reads none. There the entry's note is still all that tells of a further label.
