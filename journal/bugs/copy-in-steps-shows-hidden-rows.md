# A copy in steps showed hidden rows

## Who found it
The tester of import, `update` and the follower, a model.

## How it showed
A console was pushed a document that an edge barred its user from, since the copy writes all vertices before their edges.

## Cause
The copy's job did not close the graph, as a restore's does.

## Fix
It closes the graph from its claim until the copy is whole, also if a later attempt goes without `--in-steps`. Its own commits go without the guard on an open graph.

## Test
`FollowRecopyTest.itMendsTheRowsAndLeavesTheUsersData` checks the job, and `HalfLoadedTest` what such a job does to consoles.

## Cost
Consoles and other followers wait for the whole copy, and after an interruption until it is run again or abandoned.
