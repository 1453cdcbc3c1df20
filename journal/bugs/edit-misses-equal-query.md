# An edit missed a component with the same parameters

## Who found it
The tester of the React hooks, a model.

## How it showed
`{depot, state}` and `{state, depot}` were two members, and an edit showed in only one.

## Cause
A member's key was its JSON as written.

## Fix
The key sorts the member's fields and the names of its parameters, and leaves out empty parameters. A map inside a parameter keeps its order.

## Test
`react.test.js`, "queries are equal in whatever order their parameters are written".

## Cost
None.
