# Two tests of voters each failed once

Both are open, and their causes are not known. Neither test has changed since 0.11.1. Both passed in two other full runs that day.

## Who found it
The full test run, on a machine that it kept busy.

## How it showed
- `OverlookedDuplicatesTest.aVoterWithNoWitnessOfThemGetsThemFromTheOthers`: the emptied voter had "another history at revision 7". It had no checkpoint, so it seems to have replayed the leader's log where the test expects a copy.
- `AdmissionTest.aStopTokenCountsOnlyAtAHolderThatIsNotOutdated`: `raft/stopped` was missing after the leader had been closed.

## What to try
Repeat both under load, on 0.11.1 too. For the first, see whether the leader still has those entries just after its checkpoint.
