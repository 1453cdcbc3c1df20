# A Python commit from outside the loop was overtaken by a later one inside it

## Who found it

A tester of the changes to the clients, a model.

## How it showed

After a thread had called `commit(a)` and then had the loop call `commit(b)`, `a` overwrote `b` in 99 of 100 pairs. From a thread, a `seq` past 2^53 also raised `TypeError`, and mocks of `AsyncClient` could not be awaited. No release had these.

## Cause

A call that was handed over began two turns of the loop later, and one inside the loop began at once. The copy for the handover wrapped `seq`, and the methods were no longer marked as coroutine functions.

## Fix

Calls that are handed over wait in a queue, which every `commit`, `modify` and `sync` on the loop empties first. The copy leaves `seq` alone, and the methods have the mark. `query` and `explain` are handed over too, since one that a second loop awaited was answered only when something else woke that loop.

## Test

`test_a_commit_outside_the_loop_comes_before_a_later_one_inside` and `test_a_mock_of_the_client_can_be_awaited`.

## Cost

The queue holds only the calls made since the last turn of the loop. On Python 3.11 the mark is a private name of asyncio.
