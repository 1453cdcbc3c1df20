# A refused optimistic edit stayed

## Who found it
The tester of the React hooks found the edit that works in place. The tester of the clients and the operator's tools found the caught commit. Both are models.

## How it showed
Rows that were never stored showed as live, after an edit that used `push` or `splice`, or whose commit had a `catch`.

## Cause
The edit was given the hook's own array. An outcome with no revision threw, or left the edit without an end.

## Fix
Each edit gets a copy, and an outcome with no revision ends it. The array was not frozen, since pages sort it in place.

## Test
`react.test.js`, "an edit that works in place ends when its commit" is refused or caught.

## Cost
One copy of the array for each open edit.
