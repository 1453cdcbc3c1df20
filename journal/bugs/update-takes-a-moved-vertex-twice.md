# An update changed a vertex twice when its edge moved

## Who found it
The tester of import, `update` and the follower, a model. The manual had admitted it.

## How it showed
A driver who was moved from the first truck to the last got a bonus twice. An item that a second order came to share had its price doubled twice.

## Cause
Each batch matched the graph as it was by then.

## Fix
No guard on the present graph can see the move, since the driver still has one truck. So for a statement that adds to vertices besides the leading one, a run lists the rows at its start, reads each batch's rows again, and guards the batch on them.
A vertex that had at most one leading vertex is changed once, wherever it is by then. One that had several gets a new row only from a leading vertex that has lost one. Other new rows are left out, and counted.

| Other ways | Why not |
| --- | --- |
| Refuse such statements | Counters and stock are everyday updates |
| Stop at any new row | It would never end on a busy graph, and the rerun would take the row anyway |
| Run only the rows of the start | A driver who moves between two trucks that are yet to come would get nothing |
| Read at the first revision | A node keeps 60 s of history |

The list is in the command's memory, so **a move between two runs is still not seen**. That needs the taken vertices in the cluster, and a job has no room for them. Nor does it cover a vertex that only a clause after `WITH`, a subquery or a `MERGE` finds.
If a vertex's commit fails with the guard, it is sent once more without, so that the guard uses none of its budget.

## Test
`BulkUpdateTest.aVertexThatAnotherWriterMovesIsChangedOnce`.

## Cost
Such statements match three more times, and wait for a read before each batch. That was not timed.
