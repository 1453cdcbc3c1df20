# A read `at` a revision was checked against the newest definitions

## Who found it

The tester of access, a model.

## How it showed

Once a name was removed, or needed another parameter, a read at a revision before that was refused.

## Cause

Every read was planned by the newest definitions before it waited for its revision.

## Fix

A read with `at` that uses names waits for its revision first, and is planned by that revision's definitions.

## Test

`NamesTest.aPastReadIsByTheDefinitionOfItsRevisionWhateverCameAfter`.

## Cost

None known.
