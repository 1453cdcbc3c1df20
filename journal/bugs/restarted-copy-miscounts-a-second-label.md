# A copy in steps that started again stopped over a second label, and counted too often

## Who found it
The tester of the connectors' fixes, a model. No release had this.

## How it showed
A client's vertex had a table's label as its second one. The copy stopped at every start, over a surplus of one vertex that didn't exist.
The restart's time also grew with the square of the table: 255 s for 4 million rows, where the first copy took 25 s.

## Cause
The listing of leftovers went by any label, and their count by the first. So a delete that removed nothing still lowered the count in the bookmark.
And the whole label was counted again for each 50,000 deletes.

## Fix
The listing goes by the first label too. A vertex with too many edges for one step, which can be listed twice, is counted once.
A page of deletes now fills up to an eighth of the heap, so most labels are counted once or twice. One count before the listing would miss a vertex that a client adds meanwhile.
A label whose ids begin too much alike to be listed in order is still counted for each 50,000.

## Test
`FollowEdgesTest.aCopyInStepsThatStartsAgainPassesOverASecondLabel`. `aCopyInStepsThatStartsAgainCountsALabelOnceIfItsIdsFitInMemory` counts the counts, and fails with pages of 50,000. The tester's restart of 4 million rows took 82 s in one run on a very busy machine.

## Cost
A copy that starts again holds more ids in memory.
