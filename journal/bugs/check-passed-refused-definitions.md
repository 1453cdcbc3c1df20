# `define --check` passed definitions that were refused

## Who found it

The testers of the core's fixes and of the operator's tools, both models.

## How it showed

The check passed a stored policy whose text this release refuses, or blamed the named queries for it. It also passed a file that `define` then refused under a stored policy.

## Cause

`Fitness` looked only at queries and writes for consoles. With a file, the command never asked the cluster.

## Fix

`Fitness` checks the texts of every definition. The command lays the file over the stored names, and judges queries by the sound policies. When a stored policy makes `define` fail, the refusal names that policy.

## Test

`PoliciesTest.aCheckGoesByStoredPoliciesAndNamesEachRefusedText`, among the acceptance tests.

## Cost

The check of a file fails if a named cluster can't be read.
