# `define --check` passed files that `define` refused

## Who found it

A tester, a model.

## How it showed

It passed two policies for one label, a misspelt name in `types`, and a marked guard that was not last.

## Cause

Those rules were private to the node's endpoint.

## Fix

They are in `DefinitionRules`, which the node and the command both use.

## Test

`PoliciesTest.aCheckRefusesAFileThatDefineRefuses`, among the acceptance tests. Only the script of the known issue showed the bug before the fix.

## Cost

None.
