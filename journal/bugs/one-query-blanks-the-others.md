# A query that ended a React group took the rows from the others

## Who found it

The tester of the clients, a model.

## How it showed

Healthy panels rendered "Loading" and lost what they held.

## Cause

The provider finds the culprit by halving, and dropped the results of the members that it left out.

## Fix

It keeps showing the old state, stale, until every member that is still wanted is back or refused. Keeping only the missing members' rows was rejected, since the page would then show two revisions.

## Test

`react.test.js`: while the query that ended the group is looked for, the others keep their rows.

## Cost

Panels that are back early stay stale until the search ends.
