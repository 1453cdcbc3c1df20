# An interrupted file applied its lines twice under another name

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

After a kill, an edited or compressed copy was loaded from its start.

## Cause

An interrupted import was matched by file name.

## Fix

An unfinished import with lines that are unsafe to repeat records the labels and edge types that those lines change, and refuses any import whose own meet them. Refusing every such import was tried first, and blocked unrelated files. One that is still making progress is waited for.

## Test

`ImportRerunTest.anEditedCopyIsRefusedUnderAnyName` and `aRunThatLoadedNothingBlocksNoOther`.

## Cost

Imports with such lines on the same label mostly run one after another, where they ran side by side, and the refusal takes five seconds.
