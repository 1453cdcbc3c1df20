# Editions of Cypher

A logged commit must replay as it first ran, so a fix to what Cypher means can't simply replace the old meaning.

- `Edition` names a meaning. The feature level lives in a module that depends on Cypher's, so the log maps one to the other, in `Queries.begin`.
- The checker, the functions and the executor take the edition, and it is part of the key of `Program`'s cache. Reads and views never name one, and get the newest.
- The node that takes a commit checks it by the newest edition. That refuses early what level 2 would still accept, which changes no replay. An entry from an older
  node that the newest edition refuses gets `bad_query` as its outcome at level 3, on every voter alike.
- Long guards are decided from the leader's views, so by the newest edition, even at level 2. Their verdicts are in the log, so replay doesn't depend on that.
- Short guards at level 2 keep the old meaning, while the state that `unchanged` guards may come from an upgraded node. The two differ only for the corrected
  queries, and only until the level rises. Sending all guards to the leader's views meanwhile would cut them to about 80 a second, so it is left so.
