# A group kept the error of a search that had become cheap

## Who found it
A tester, a model, in [the search's budget](brief-error-of-a-step-ended-a-group.md), before the release of 0.10.0.

## How it showed
A step failed only on a longer path of `-[r:ROAD*1..2 WHERE 2 / r.km > 0]->()-[:ROAD]->(c)`. Beside 20,000 unrelated edges the search passed its budget, and the group showed the error. Once those were deleted, a read gave rows and the group still did not.

## Cause
A search can't start until all that its tests read is bound. This one had to avoid the next hop's edge, so its plan began with every such edge of the graph. The outcome then depended on data that the listing neither read nor watched.

## Fix
Such a chain is no longer searched. `FirstChains` lists the paths that no step rejects, keeps the least by length and edges for each match of the rest of the pattern, and tests that one. That is the path which the search would match, so the outcome is exact, and the form reads only what the listing does.
With that the budget is gone, and a group, a read and a guard have one outcome.

| Option | Why not |
| --- | --- |
| Let an error on any listed path count | It is simplest, but queries that give rows on 0.9.3 would fail |
| Add a lenient copy of the search, so that the plan starts locally | It still runs one search for each row, so it needs the budget, and the three differ near that |
| List every failing chain in this way | It keeps a row for each path, where a search that waits for nothing keeps one for each vertex |

The second form can still pass a node's general limit, if the listing is within a small factor of that. The view then shows the listing's error with its doubt. It tries again once the listing has done a quarter of its work anew, since nothing else can make the second form cheaper.

## Test
`ListedPathsTest.anErrorOnALongerPathIsSettledHoweverLargeTheRestOfTheGraphIs`, and the tests there that compare a bound with none.

## Cost
If a step and another condition both fail on one row, the message may be another than with no bound.
