# Cached guards each kept a copy of all policies

## Who found it

The tester of load and awkward input in 0.9.0, a model.

## How it showed

A console sent about 5,000 guards with different texts through a follower, under 40 KB of policies. A leader with 256 MiB ran out of heap.

## Cause

The leader decodes the policies afresh from each commit. The caches of programs and of checked queries kept that string in each key, and weighed only the query's text.

## Fix

A key has a short name in place of the policies. One further cache, weighed by length, maps policies to names. Adding their length to each key's weight would have left room for three new programs under those policies, and `String.intern` would not have bounded the versions of policies that change often.

## Test

`CachedQueriesTest.cachedQueriesKeepNoCopiesOfThePoliciesThatCameWithThem` was seen to fail first.

## Cost

One more look-up for each query under policies.
