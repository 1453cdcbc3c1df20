# A copy of a time that Python had read was another time

## Who found it

The tester who built a hospital's beds from the manual, a model. The tester of scenes from other people's bug reports, also a model, found it too.

## How it showed

After `deepcopy` or `pickle`, nanoseconds were lost, `PT36H` was stored back as `P1DT12H`, and `unchanged()` always failed.

## Cause

The inherited `__reduce__` leaves out the attribute that holds the node's text.

## Fix

Copies and pickles keep the text. A group's state can now be pickled too.

## Test

`test_a_copy_of_a_state_has_the_same_times`.

## Cost

None.
