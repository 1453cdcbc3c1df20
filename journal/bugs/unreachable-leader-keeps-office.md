# A leader that nobody could dial kept office

## Who found it
The tester of replication and storage, a model.

## How it showed
With the leader's ports closed to others, both healthy voters refused every commit for as long as that lasted.

## Cause
Raft's heartbeats travel on links that the leader dials, but commits reach it on links that the followers dial.

## Fix
A leader resigns once it has served no majority for 5 s (`ServiceCheck`). The wait is not doubled each time: a needless resignation undoes
no follower's work, so they can't go on for ever, and a longer wait would lengthen the next real outage.

## Test
`LivenessTest.aLeaderThatNobodyCanDialResigns`. In the script, commits went on after 5.9 s, and after 6.3 s with only the feed's port closed
(one run each).

## Cost
A leader may resign without need, which loses nothing acknowledged. Not measured.
