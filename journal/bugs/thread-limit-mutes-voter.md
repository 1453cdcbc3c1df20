# A voter needed a new thread to halt, and another to fetch a checkpoint

## Who found it

The fixers of `brief-thread-limit-ends-checkpoints`, both models, by looking for the same mistake elsewhere.

## How it showed

Only in unit tests. On a real voter of 0.5.0 at its limit on tasks, the thread that halts it did fail to start, but another thread failed
0.4 s later and halted it by chance. Without that it would have run on, silent. The download was not tried on real processes.

## Cause

Both threads are started on threads of JRaft's, which swallows the error. Those threads also have their own handler of uncaught exceptions,
so `Fatal.escalate` did nothing there.

## Fix

`Fatal.escalate` goes to the process's handler. A fatal fault is reported on the present thread if no other can start. A download that can't
start ends as failed, and the leader offers its checkpoint again.

## Test

`ThreadLimitTest` and `FatalTest`.

## Cost

None is known. A node may still exit when a thread that it needs can't start.
