# Consoles wait on a cold replica with one core

## Who found it

A model, in [a run of 100 one-core replicas](../many-small-nodes.md).

## How it showed

Consoles that moved to a replica which had just copied the graph were stale for up to 65 s.

## Cause

It was not traced. Such a replica compiled for 18% of its core as the load began, and nearly every core was full.

## Fix

**None; it is still a known issue.** [An earlier fix](moved-consoles-wait-for-old-history.md) mended warm replicas. There has been no attempt for cold ones.

## Test

`testing/known-issues/staying-up/cold-small-replica-keeps-crowd-waiting.js` shows it, with a busy loop on the replica's core.
