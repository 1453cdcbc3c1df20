# A resumed component showed the rows of earlier parameters

## Who found it
The tester of the React hooks, a model.

## How it showed
A panel had shown truck 1 and then truck 2. After a pause it showed truck 1, stale, if another component watched that.

## Cause
A hook remembered its earlier members even after newer rows had come, and tried them before the rows that it had kept.

## Fix
It forgets every member that is older than the one that it shows.

## Test
`react.test.js`, "a panel that resumes doesn't go back to an earlier parameter that another one watches".

## Cost
None.
