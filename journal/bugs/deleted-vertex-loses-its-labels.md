# A deleted vertex's further labels tested false

## Who found it

The tester of what a statement means, a model. Release 0.7.0 has it too.

## How it showed

`DETACH DELETE a WITH a, f WHERE NOT a:LegalHold DELETE f` deleted the file of a held account.

## Cause

A deleted vertex has no further labels, so that it can be returned. `labels()` refused it, but a label test and a pattern didn't.

## Fix

A test of any label but the first fails, in an expression or a pattern. So does a pattern that reads the vertex's properties, unless it also needs one of its edges.
Other patterns still find nothing there, because its edges really are gone, and statements that remove orphans rely on that.

## Test

`DeletedVertexTest`. The recorded log `0.7.0-statements.gz` holds levels 2 to 6 to the old meaning.
