# A new cluster could store a policy that checked no writes

## Who found it
A model, by reading, before the release of 0.10.0. `DefinerTest` then showed it.

## Cause
Level 10 can't store `writable`. So that policies can change during an upgrade, `define` fell back to the old form at that level. But a new cluster is at level 10 too, while one of its voters is silent.

## Fix
`define` falls back only if the cluster already stores a policy, which at that level came from an earlier release. Any other cluster refuses as `unsupported` until its level has risen.
Dropping the fallback would have kept an admin from tightening a policy in the middle of an upgrade.

## Test
`DefinerTest.norDoesOneThatASilentVoterKeepsFromRising`.
