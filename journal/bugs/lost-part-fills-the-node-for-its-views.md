# A new view is refused for the memory of its own failed part

## Who found it

A tester of the fixes to views, a model.

## How it showed

With the views' memory 60% full, 3 to 10 of 20 small groups got `overloaded`. Release 0.5.0 refuses all 20 with `too_expensive`.

## Cause

The view is admitted in the turn in which its part failed, and the part's memory was released only later, on the slow lane.

## Fix

An advance that fails gives back at once the room of the state that it has dropped. Its runner stays open, since it may be asked for its missed indexes, and run again.

## Test

`SharingTest.aViewIsNotRefusedForTheMemoryOfThePartThatItHasLost`.

## Cost

None known.
