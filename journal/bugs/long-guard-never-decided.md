# A long guard was never decided while other commits trickled in

## Who found it

The tester of what a commit does, a model.

## How it showed

A guard whose view took 0.2 s to follow a commit got `overloaded` for as long as other commits came.

## Cause

The leader held commits for only 25 ms while it waited for the views, and did not count its failures.

## Fix

The wait doubles with each miss, up to the hold's second. After that the commit gets `too_expensive`.

## Test

`LongGuardsTest.viewsThatAreSlowToFollowGetLongerEachTime` and `viewsThatNeverCatchUpRefuseTheCommit`.

## Cost

One such guard can hold other commits for up to 1 s at a time, and for half of the time at most.
