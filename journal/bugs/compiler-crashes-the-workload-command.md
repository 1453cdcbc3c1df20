# The JVM's compiler crashed `abreast workload`

## Who found it

A model, in [the runs of the feed's tree](../feed-tree.md).

## How it showed

The command died with `SIGSEGV` on 2 of 31 machines, and worked when it was run again. No node crashed.

## Cause

Temurin 25.0.3's optimising compiler crashed in `PhiNode::Ideal` while it compiled `WorkloadWriter.chunk`. Why was not traced.

## Fix

That method's loop is no longer inside a `try`, which was a guess at the trigger. Nothing shows that it helped, so **this is still a known issue.**

## Test

There is none, since the crash could not be repeated.
