# A pair that was put back forgot the later voters when it restarted

## Who found it
The tester who checked a record under faults, a model. The fixer of [early folders](old-lone-voter-leads-alone.md) had left it as a lead.

## How it showed
Release 0.7.0 grew a pair to five. The pair came back on old snapshots, heard of the others, and was restarted before it had caught up. It then advised `recover` for good, while the other three served.

## Cause
A voter that hears of later voters notes on its disk that it is not whole, but kept their addresses only in memory. At its next start it asked only the other of its pair.

## Fix
One of such a pair that is not whole now also asks every voter that speaks to it. The leader does so all the time. The rules of admission are as before, and no file changes.

## Test
`EarlyFolderTest.itLearnsOfThemAgainIfItIsRestartedBeforeItHasCaughtUp` failed without the fix.

## Cost
None is known. The pair still gives its false advice until one of the others reaches it.
