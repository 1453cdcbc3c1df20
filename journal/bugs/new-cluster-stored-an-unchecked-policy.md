# A new cluster could store a policy that checked no writes

## Who found it
A model, by reading, before the release of 0.10.0.

## Cause
Level 10 can't store `writable`. So that policies can change during an upgrade, `define` falls back to the old form at that level.
A new cluster came to that level too, if a voter died after the founding and the first leader had [restarted without hearing it](new-cluster-starts-at-level-one.md).

## Fix
While the graph is empty and at level 1, such a voter counts as one of this release. So only a cluster that has had a voter or data of an older release is ever at level 10.
If the voter does run an older release, it has to be upgraded before it can join. It holds no data.

Our first fix let `define` fall back only beside stored policies. That refused the first policy of a cluster with a voter of 0.9.3, which the scene `odd-nodes/scenes/older.js` defines, and it left the new cluster with no policies at all.

## Test
`StampRulesTest.aVoterThatWasNeverHeardHoldsDownOnlyAClusterThatIsNotNew` tests the rule alone. We could not bring real voters to that state.
Two that restart before the first election wait for the third, so the restart must fall between that election and the leader's first decision.
