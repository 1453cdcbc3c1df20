# A short upload timed out behind two long ones

## Who found it
The tester of the clients, a model, in the fix for [uploads that refused each other](uploads-refuse-each-other.md). No release had it.

## How it showed
Two uploads of 8 MB at 100 KB/s held both shares of a small node. A commit of 300 KB on a link as slow failed at the client's timeout of 30 s. With 0.9.1 it took 7 s.

## Cause
A request kept its share for 60 s against one that was no faster, even if it could have gone on without it.

## Fix
After 10 s it makes way whenever it can go on. The 60 s apply only if losing the share would refuse it.

## Test
`HttpConnectionTest.aSlowUploadMakesWayForOneThatIsNoFasterIfItCanGoOn` failed before.

## Cost
If slow uploads fill a twelfth of the heap's size, another slow one can still wait for 60 s.
