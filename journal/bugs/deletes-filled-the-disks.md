# Deletes on nearly full disks ended every voter

## Who found it
The testers of the record under faults and of upgrades, both models, on 0.11.1.

## How it showed
A program deleted by a short statement, with thousands of commits open. All voters exited, and again at their next start.
A job that went on saving its state also used up the room for deletes, and a delete with the word `create` in a string was refused.

## Cause
The leader charged a commit on arrival, by the bytes that were sent. The log holds the decided commit, with every id and all returned rows. It told deletes by a regular expression, and ignored jobs and definitions.

## Fix
`DiskQuota` charges the decided commit as it is settled, and counts it in full until it has left the log's queue. The parsed statements say whether it stores.
Over 4 KiB of jobs' state, definitions and bookmarks count as data. Commits that neither store nor delete may take only as much as is left, so they leave half of the room.

## Test
`FullDisksTest`: `aStatementIsChargedByWhatItDeletes`, `aStatementIsJudgedByItsClausesAndNotByItsWords` and `bookkeepingLeavesRoomForDeletes`.

## Cost
While the disks are short, a statement runs before it is refused, and a large `define` waits for room.
