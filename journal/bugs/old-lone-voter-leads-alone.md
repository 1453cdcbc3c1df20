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
Behind a partition no fix is possible. Take two runs. In one the cluster never grew, and the voter restarts. In the other it grew, the disk
was put back, and no packet passes. The voter reads the same files and hears the same silence in both. It must lead in the first, or a
cluster of one could never restart, so it leads in the second. `testing/known-issues/recovery/old-lone-voter-leads-alone.js` has the partition, and still fails.

## Test
`LoneVoterTest.itListensBeforeItLeads` and `itGivesWayToAVoterThatOnlyAsksForItsStatus`.

## Cost
A cluster of one voter takes 1.5 s longer to restart.
