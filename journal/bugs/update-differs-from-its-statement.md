# A bulk update deleted more or less than its statement does

## Who found it
Two testers, both models. One had constraints and bulk updates as its part, and the other built a control room from the manual.

## How it showed
Each of these exited with 0.

- `MATCH (f:Folder) OPTIONAL MATCH (f)<-[:IN]-(child) WITH f, child WHERE child IS NULL DETACH DELETE f` deleted 120 folders, where one commit deletes 60.
- `MATCH (s:Stop)-[legs:NEXT*1..5]->(:Terminal) UNWIND legs AS leg DELETE leg` left 150 of 201 edges.
- A write to what the match reads changed 50 of 200 vertices, if it came through `endNode()`, a map or a second label.

## Cause
`BatchOverlap` listed the overlaps to refuse, and let all else through. It looked only at what the first `MATCH` clauses read, lost track of an element inside a list or a map,
and took vertices with different labels to differ.

## Fix
`Footprint` lists all that each clause reads and writes, and follows elements through every kind of expression. One commit takes all rows through a clause before the next,
and batches don't, so a statement runs only if no write for one leading vertex can meet another clause's access for another. Within one clause they may meet if the batches keep the order of the rows.
Four kinds of meeting are known to be harmless: deleting an element again, merging one element by the same keys, what `ON CREATE` gives the new element, and computing an element from itself alone.

Text alone would refuse most ordinary updates, since any two labels may share a vertex. So `Sharing` asks the graph, and only about facts that the statement can't undo.

## Test
`RandomUpdatesTest` runs random statements in batches of one to three, against one commit. `BulkStatementTest` has the chains and the indirect writes, and
`BulkUpdateTest.theGraphDecidesWhetherTwoVerticesMayBeOne` has the folders.
`testing/known-issues/queries/update-refuses-sound-statements.js` shows a sound statement that is refused.

## Cost
Each question scans a label before the first batch. A statement about one vertex, and the manual's examples, ask none. Some statements that would be right on their data are refused,
such as `MATCH (l:Load) MERGE (c:Carrier {id: l.by}) SET c.n = c.n + 1 SET c.big = c.n > 5`.

## Wrong guesses
- We first took one commit's rows to follow the first vertex of the pattern. The random test showed that they followed the plan. The check now rests on the order of the variables, which statements have since been given.
- The first version refused `MERGE (c:Carrier {id: l.by}) ON CREATE SET c.n = 0 SET c.n = c.n + 1`. A random test can't see such a loss, and a list of everyday updates did.
