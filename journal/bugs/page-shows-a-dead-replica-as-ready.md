# Cards, notices and lists outlasted their truth

## Who found it
The tester of the two web pages, a model.

## How it showed
After a change of leader, the node's page kept a second card for a replica, which stayed ready when it died. The demo kept "Every node is back" after another tab's kill, and an old search's rows while the nodes hung. Costs had no CPU time, and a label's query left properties out in silence.

## Cause
A replica that has moved is in both parents' reports for a moment, and `keyedList` lost the first child of a repeated key. The demo changed its notice and its list only on its own events.

## Fix
A summary counts a replica once if both sides list it, and `keyedList` keeps track of repeated keys. The demo takes its notice back when a node goes, and empties the list when a search begins. Costs has a column of CPU time, and the label's query says what it leaves out.

## Test
`SummaryTest` and `browser/control-room.js`. The column and the comment have no test.

## Cost
A summary lists 16 replicas. In a larger cluster its totals can still count a replica twice for the moment of its move.
