# Long lists

Pages of `LIMIT 50` after a cursor lose a row whenever one is added before a page's end.

| Option | Verdict |
| --- | --- |
| One member whose limit grows | not built. Each further page would evaluate and send the whole list again |
| The client wraps the user's query in a condition | not built. It can't for a named query, and a permission would keep the condition from its index |
| **The query takes `$after`, `$until` and `$limit`, and the client chooses them** | built. The price is two conditions in each such query |

A hidden last member holds the next page, and so tells whether there is one. Pages are split and joined in one change of the group. A page that reaches its limit ends the list until it is split, so even a bulk load leaves no gap.

A cursor with a tie-break was no bound to the planner. A rewrite could add one, but protected clauses are not rewritten, so `TieBreak` works in the planner. Its first version compared the limits on both sides
of an `OR` as text, and missed `$after[0]`, since each literal is a parameter of its own. They are now compared as values. Among five million rows, a page opens in 1.0 to 1.2 ms at the start, in the middle and at the end.

## The first of all edges

`MATCH p = ()-[:ON]->() RETURN p LIMIT 25` passed its 341 MiB on five million edges. The hop kept every vertex, and all paths have one rank, so the screen dropped nothing.

`FirstEdges` scans the edges under one watch. For a rank we weighed the label's number followed by the id's rank, but ids with a common start would all tie. It now counts the sampled vertices that come before.
On 100,000 edges the work fell from 5.6 million steps to 227,000. Five million open in about 4 s, since the least edges can't be known without reading all. A pattern with a condition or a second hop is planned as before.
