# A test of shedding asserted a speed

## Who found it

CI, which refused the unreleased 0.10.0 at `ShortRunTest.aClusterKeepsItsPromisesWhileItShedsGroups`.

## How it showed

CI's record is gone. In one run of the same scene on four shared cores, the nodes did not recover, and old data seemed to look live.

## Cause

The test wanted more live consoles than those cores could serve, and the suite itself read nothing on one socket for 3.3 s.

## Fix

[The new test](../two-failures-of-0.10.0.md) uses the fault `shed`, which loads the nodes and spares the suite. The checker and its limits are unchanged. [Old rows that looked live](old-rows-looked-live.md) were a real bug too.

## Test

All seven trial runs of the new test passed on a very busy machine.
