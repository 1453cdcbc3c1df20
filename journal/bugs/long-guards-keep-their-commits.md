# The leader kept each long guard's commit and rows for 15 s

## Who found it

The tester of the core, a model.

## How it showed

Three clients that sent commits of 8 MB with a long guard killed a leader with 1 GiB of heap. One client's small commits, each with a guard of 20,000 rows, caused 6 to 8 elections in 40 s.

## Cause

`LongGuards` knew a guard's views by the whole commit, and a timer of 15 s kept both after the verdict. The closed views still had every row decoded.

## Fix

It knows them by the commit's SHA-256. Timers have only that and a serial number, and `GuardConsole` drops its rows when it closes. The tester's scripts then held in all four forms that were run, once each.
So did that of a later tester, also a model, in which a guard's parameter of 7 MB had killed a voter with 1 GiB.

With 16 clients at once, the open guards' rows still caused elections. So a `some` or `none` guard now keeps only the number of its rows, and runs with 16 and 64 clients had no election.
A tester of the first fix, a model, showed the same with one client whose guards stayed open. Its script holds too.
An `unchanged` guard still keeps its rows while it is open, and nothing counts that copy. Many large ones at once were not tried.

## Test

`LongGuardsTest.aCommitIsNotKeptWhileItsViewsAreOpen` and `noTimerKeepsTheViewsOfADecidedCommit`, and `GuardConsoleTest.onlyAnUnchangedGuardKeepsItsRowsAndDeltasStillFit`.

## Cost

While any long guard is open, the leader takes a SHA-256 of each commit with queries, in place of a plain hash. Speed was not measured.
