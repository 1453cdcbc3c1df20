# A node under nice raised its background threads

## Who found it
The lead of a release, a model, when `PrioritiesTest` failed under `nice`.

## How it showed
Background threads had a niceness of 5 in a process that had 10.

## Cause
A one-core node sets the niceness of those threads, and root may lower that number as well as raise it. They then went ahead of the threads that they should give way to.

## Fix
A thread's niceness is only ever raised.

## Test
`PrioritiesTest.aSweepNeverRaisesAPriority`, which can fail only for root.

## Cost
One more system call for each background thread in a sweep.
