# The pages missed a dead replica, and misled during an outage

## Who found it
The tester of the two web pages, a model.

## How it showed
- A replica that had died before the node's page was opened left no card.
- Resume left the badge at "paused" while the node was down.
- A notice vanished in an outage, or never came if its query began in one.
- The string "2" looked like the number, and "null" like null.
- Without a majority, the page counted no consoles above a card that had one.
- After a demo was restarted on the same port, nothing said to reload. The hidden map also logged errors.

## Cause
Only the page remembered replicas. The badge was set only by a push, and a failed request for notices counted as none.

## Fix
The node remembers the replicas that it has heard of, for a day, and `/v1/status` lists those that are gone as `lost_replicas`. The page sets the badge from the group's state, keeps its notices and asks again, and quotes strings that look like another type.

A node that has over 16 replicas can't tell which are gone. [A restart](restart-forgets-lost-replica.md), [whole doubles](whole-double-looks-like-integer.md) and [the small faults](small-faults-of-the-pages.md) were fixed later.

## Test
`LostReplicasTest`, and `NodePageTest` in a browser: `aReplicaThatDiesIsShown` and two new parts of `node-page.js`. The count of consoles, the advice to reload and the map have no test.

## Cost
A new field in the status, and one more timer. A replica that was stopped on purpose shows as down for a day.
