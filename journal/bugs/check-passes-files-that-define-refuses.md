# `define --check` passed files that `define` refused

## Who found it

A tester, a model.

## How it showed

It passed two policies for one label, a misspelt name in `types`, and a marked guard that was not last.

## Cause

Those rules were private to the node's endpoint.

## Fix

They are in `DefinitionRules`, which the node and the command both use. The command also adds up the size of all definitions, which it missed at first.

## Test

`PoliciesTest.aCheckRefusesAFileThatDefineRefuses`, among the acceptance tests. Its case of the size was seen to fail first. For the others, only the script of the known issue was.

## Cost

None.
