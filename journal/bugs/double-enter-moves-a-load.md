# Enter pressed twice on Reassign made a commit that nobody chose

## Who found it

The tester of a fix, a model.

## How it showed

In the control room, the second press moved the load to the first truck.

## Cause

The dialog focused its first choice, and the guard against double taps stops only pointers.

## Fix

The dialog's title takes the focus. Ignoring keys briefly was rejected, since a held key outlasts any pause.

## Test

`aRepeatedEnterChoosesNothing` in the browser test of the control room.

## Cost

A keyboard user presses Tab once more.
