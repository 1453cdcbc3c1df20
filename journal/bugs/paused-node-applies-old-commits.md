# A node that was paused for a day applied its commits a second time

## Who found it
A model, reading the limits of [an earlier fix](resend-after-a-day-applies-twice.md). The fixer of the log, also a model, showed it on real processes.

## How it showed
A replica was stopped with `SIGSTOP` while 200 commits reached its sockets. Their writers sent them again to the voter, which applied them.
The machine's clocks were moved on by two days, and the replica was continued. It passed on what it found, and 199 of the commits applied twice, in each of three runs.

## Cause
The cluster forgets a writer after a day, and a commit in a socket doesn't say how old it is.

## Fix
A node whose feed has not ticked for an hour refuses all commits with `unavailable`, for ten seconds of running (`LongPause`). That covers its queue, its sockets and its children's links.
It needs nothing of the client. With the fix, none of the 200 applied twice, through a replica or through a deposed leader.
At first an only voter was exempt, since nothing happens without it. A tester, a model, showed that its first entry ages the writers by the whole pause, so a held resend applied twice.

A suspended machine's monotonic clock may stand still, so it notices no pause. But nothing reaches its sockets meanwhile either. Only a commit that was inside it at that moment, and not yet on a link, is left.

## What can't be fixed
A proxy that holds a request for a day delivers the same bytes as a program that uses its writer's name and `seq` anew after a day's rest. The protocol has always allowed the second, and it must apply.
The cluster sees the same history in both runs, so it can't refuse the first. To keep every name for ever would refuse such programs, and fill the graph with the random names of clients.
Only the sender can tell them apart, by a `deadline`. The clients and commands [now always give one](../late-attempts.md).
`testing/known-issues/recovery/commit-held-for-days-applies-twice.js` shows a raw caller that doesn't.

## Test
`FeedTest.aCommitThatANodeHasHeldForOverAnHourNeverApplies` and `norDoesOneThatAnOnlyVoterHasHeld` failed without the fix.

## Cost
After a pause of over an hour, a node takes no commits for ten seconds, though it may be ready sooner. The clients move to another node, or try again.
