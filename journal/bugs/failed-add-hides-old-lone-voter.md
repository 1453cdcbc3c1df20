# A failed addition hid an old lone voter

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A removed voter was put back to a snapshot of when it was alone, and `voters add` failed on it. Started with its old list, it then led at a higher
epoch than the cluster's. A client had a commit acknowledged there, saw revisions go back, and refused the real voters. No release had this bug.

## Cause
The fix of [grown-cluster-forgets-the-epoch](grown-cluster-forgets-the-epoch.md) had every newcomer store the leader's epoch. The lower epoch was the
only sign that this folder's log had been outgrown.

## Fix
A node whose log names only itself refuses a higher epoch, so the addition fails before anything is sent, and says to empty the folder. An epoch that
it holds already is still accepted, because an emptied founder passes through such a log while it catches up, and the addition may be repeated then.

## Test
`LoneVoterTest.aLeaderThatTriesToAddItDoesNotRaiseItsEpoch`.

## Cost
Such a folder must be emptied before its node is added, as the manual says of every newcomer.
