# A voter that is put back to when it was alone leads alone

## Who found it
An earlier tester, a model. The tester of suspected losses, also a model, wrote the script.

## How it showed
It answered a fresh read with old data, and acknowledged a commit under a revision that was taken.

## Cause
Its disk and its `--voters` both say that it is the only voter.

## Fix
In part. An only voter that has led before listens for 1.5 s before it leads again. Voters that miss it dial it at least once a second, and
it then sets its data aside without having served anybody.

Behind a partition the voter can't find out by itself. Take two runs. In one the cluster never grew, and the voter restarts. In the other it grew, the disk
was put back, and no packet passes. The voter reads the same files and hears the same silence in both.

But only release 0.7.0 and earlier ones could grow it. So it now asks the operator, once, if its log ends at a feature level from 2 to 6 and names one or two voters.
It skips the question on signs of an ordinary upgrade: `raft/applied` was sealed on this boot, or another voter answers. A waiting voter of a pair gives no answer.
[What that leaves open](../old-disks-that-still-lead.md) is a known issue.

## Test
`LoneVoterTest.itListensBeforeItLeads` and `itGivesWayToAVoterThatOnlyAsksForItsStatus`, and `EarlyFolderTest`.
`founder-is-cut-off.js` and `old-pair-is-cut-off.js` in `testing/old-disks/grown` showed the bug, and now hold.

## Cost
A cluster of one voter takes 1.5 s longer to restart. One or two voters that are upgraded from 0.7.0 or earlier after a crash or a reboot wait for the operator.
The released folders of those versions are of a killed voter, so `ReleasedDataTest` now gives the answer.

## Since 0.10.0

The exemptions were the holes: a clean stop on this boot, the folders of 0.1.0 and 0.2.0, and more than two voters. Each was a guess, since an old copy and a folder that is being upgraded have the same bytes.
They are gone. Every voter whose log ends at level 6 or below now waits for the operator, or for a voter that is in no doubt itself. That costs one `touch` in an upgrade that is a full stop anyway.
`EarlyFolderTest.itAsksAfterACleanStopTooAtAnyEarlyLevelAndSize` takes the place of the two scripts.

It stays listed, since no node can check the operator's answer, and an old release asks nothing. A folder that never logged a commit or a level has no level to go by, and is not asked about either. Only 0.1.0 and 0.2.0 leave those.
