# A limit on threads ended a ready node

## Who found it
The tester of staying up under load, a model.

## How it showed
At its limit on tasks, a node exited within its first commit and read.

## Cause
Most threads started on first use, and some ended when idle. A failed start halts the node, as any error does.

## Fix
The node's pools, socket threads, workers and timers start with it and stay. A backup that can get no thread is `overloaded`, a copy for a replica ends as incomplete, and a name that can't be looked up has its last answer.
With that, the script still failed: the library of metrics starts a thread for exemplars at a counter's first use. They are now off.

## Test
`PoolThreadsTest` failed before, and covers the node's pools. The rest was tried only by the tester's script, on a lone voter, which reaches neither the copy nor the names.

## Cost and what is left
Idle threads keep their stacks. Threads that libraries start by themselves were not gone through: JRaft's, and those of the HTTP client that fetches a provider's keys. A node that can't start its threads at first still exits.

A tester of the fix, a model, found that a voter at the limit still exited at its first candidacy, when JRaft's timer started its thread. Timers now start theirs at once, as `TimerPluginTest` shows.
The voters then stayed up, but [still elected no leader](thread-limit-stops-elections.md).
