# At a limit on threads, a Cypher write ended a voter

## Who found it

The fixer of `thread-limit-mutes-voter`, and the tester of `brief-thread-limit-ends-checkpoints`, both models.

## How it showed

A follower could start no thread for a moment, and a commit with a Cypher write came. It exited, and its log blamed the entry and pointed to `abreast set-aside`.

## Cause

The log's queries run on a thread with a deep stack, which was started on demand and ended after a minute without work.

## Fix

Each voter starts one such thread when it first serves a graph, and keeps it. Commands that work on a stopped folder still start it on demand.
A first version started it in the constructor. That was dropped, since `recover` retries the constructor when it is short of memory, and each try would have left a stack behind.

## Test

`LogStackTest.aStatementNeedsNoNewThread`.

## Cost

Each voter keeps one more thread. Its stack of 64 MiB counts against `ulimit -d`, but only the part that has been touched takes memory. Speed was not measured.
