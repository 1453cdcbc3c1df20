# A push that had grown old came with no notice

## Who found it

Seed 1096 of the simulation.

## How it showed

On a slow socket, the push that carried out a `modify` came 1.4 s late, and made its group look live.

## Cause

A push that is encoded aside keeps its cut while newer ones wait behind it. The check of lag before a push left those out, and the socket's few notices had gone to other groups.

## Fix

That check counts the cut that still waits.

## Test

`IsolationTest.aLongPushThatGrewOldWhileItWaitedComesAfterANotice`.

## Cost

One more uncontended lock for each push. It was not measured.
