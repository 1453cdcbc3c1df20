# rdfs:label became labels, and dc:type the type of an edge

## Who found it

The tester of the operator's commands and the connectors, a model.

## How it showed

Each value of such a column became a label, with no note.

## Cause

The heading is also the syntax for a named column with that role.

## Fix

After the prefix of a common vocabulary, `label`, `type` and `key` in lower case are part of the name. After any other name they keep their role, as the manual has it, and get a note.

## Test

`MisreadsTest.aWordOfAVocabularyIsAPropertyAndAnotherRoleIsNoted`.

## Cost

None that is known; not measured.
