# A deep statement overflowed the stack of every voter

## Who found it

The tester of what a commit does, a model.

## How it showed

A pattern of 900 vertices with a regular expression halted all voters. If the JVM had been warm, the commit was acknowledged, and then no voter could start.

## Cause

The matcher recurses for each vertex of a pattern, and the thread that applies the log had the default stack.

## Fix

The state machine has the graph decide any entry that has a query on a thread with a stack of 64 MiB. The limits on a query's text keep it to a few. That covers a voter and `recover`, whatever their JVM's options. The thread is not the graph's own, since the core owns none. Catching the error would have made voters differ.

## Test

`LogStackTest` applies the deepest statement from a thread with a tiny stack.

## Cost

Each entry with a query is handed to another thread and back. That was not measured. It needs no feature level.
