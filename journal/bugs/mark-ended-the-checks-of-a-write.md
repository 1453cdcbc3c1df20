# The mark that lets a write see all ended its checks

## Who found it

The tester of policies on writes, guards and constraints, a model, in release 0.11.1.

## How it showed

A write was too expensive under a policy, and the manual advised `"sees": "all"`. The same write could then move a load to another team.

## Cause

One mark lifted both what a write reads and what it may change.

## Fix

The mark lifts only `visible`. A write that must hand rows over says so with `"writes": "all"`, which needs feature level 13. Without that, one such write would need a wider `writable` for all the others.

## Test

`PoliciesTest.aWriteLeavesNoLoadOutsideItsPolicy` of the acceptance tests.

## Cost

A stored marked write that hands rows over gets `forbidden` until it has the second mark.
