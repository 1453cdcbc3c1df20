# A bulk update could succeed and leave its bookmark

## Who found it
A tester, a model, whose part was constraints and bulk updates, gave it as a lead from reading the code.

## How it showed
With the node killed just after the result, the command warned and ended as a success. The next run of that command would find a finished bookmark, change nothing, and report success too.

## Cause
The last delete was given up after one timeout.

## Fix
The command tries until the bookmark is gone. Failing instead would not do: if the delete had applied unanswered, a script that retries would run the whole update twice.
A run that finds a finished bookmark, as after a kill, now says that it changes nothing.

## Test
`BulkUpdateTest.itEndsOnlyOnceItsBookmarkIsGone`.

## Cost
At that one point the command outlasts its `--timeout` while the cluster is down.
