# The soak

## The problem

Each cache and table has a test of its own bound, but a node that runs for a year fills up through the one that nobody thought of. So `scripts/soak.mjs` gives a
real cluster input that never repeats, and watches its memory from outside.

## What it found

- **The leader's heap grew by 17 MiB in 30 minutes**, against that of the other voters. JRaft pools the buffers of its appends: up to 256 for each thread, each as
  large as the largest append that it has carried, up to 4 MiB. A smaller pool would still keep large buffers in every thread, so the pool is off, and each
  append makes garbage of its own size. In the next run the leader's heap equalled the others'.
- **One query failed with an internal error**, among 22,000 consoles. The planner sorted labels by their counts while commits changed those, and with thousands
  of labels Java's sort noticed. It now reads each count once.

## What counts as level

The heap after a collection swings by 20 MiB, as the caches of queries and the table of unused names fill and empty, each with its own period. The first rule
compared the low points of the run's middle and last thirds. It caught the leader, but also a replica whose low point rose by 3.0 MiB while its high point fell
by 2.6. Means were no better: that replica's rose by 3.9. Asking that both points rise named only the leader, but then one high sample in the middle third
hides a leak of any figure. So the low point alone decides, as at first, except that the heap's may rise by 6 MiB while its high point stays level.

The soak thus finds a heap whose low point rises by over 6 MiB in ten minutes, which is about 10 bytes a commit, and one that rises by over 2 MiB unless its
caches hide that. For resident memory the figure is 48 MiB.

That limit is not settled. The first run under it was level everywhere but in the replica's heap, whose low point went from 55.8 to 61.8 MiB, just past the
limit, while its high point fell from 86 to 83. Its samples are two sawtooths, of names and of strings, and their troughs met more closely in the middle third than in
the last. That suggests a false alarm, but the replica's low point has now risen in two runs. The limit stays until a run of some hours, with several periods in each third, decides.

A run at `3eab24ca` failed too, this time on one voter's heap, which went from 63-82 MiB to 66-85. The replica's was level by the rule, and its live objects, counted every two
minutes, rose and fell between 55 and 83 MiB. Resident memory was level on all four.

## The first rule is back

The allowance of 6 MiB loosened a failing test, so it is gone: the heap's low point may again rise by 2 MiB at most. One run of 60 minutes on
release 0.3.0 had passed that rule, with no low point up by more than about 1 MiB.
