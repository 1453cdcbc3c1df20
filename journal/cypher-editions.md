# Editions of Cypher

A logged commit must replay as it first ran, so a fix to what Cypher means can't simply replace the old meaning.
From level 7 [the log holds effects](deciding-on-the-leader.md), so the editions only serve `LoggedQueries`, which reads the earlier levels.

- `Edition` names a meaning. The feature level lives in a module that depends on Cypher's, so the log maps one to the other, in `LoggedQueries.begin`.
- The checker, the functions and the executor take the edition, and it is part of the key of `Program`'s cache. Reads and views never name one, and get the newest.
- The node that takes a commit accepts what any edition accepts, and leaves the rest to the log. Checking by the newest alone was a mistake: it [refused a resend](bugs/retry-across-upgrade-refused.md).
- Long guards are decided from the leader's views, so by the newest edition, even at level 2. Their verdicts are in the log, so replay doesn't depend on that.
- Short guards at level 2 keep the old meaning, while reads on upgraded nodes have the new. Guards that [surely differ](bugs/unchanged-passes-at-level-2.md) wait for the level.
- `stDev()` of no rows was changed to null on one tester's report, and changed back. Another got 0.0 from Neo4j 5.26.0, which is also what release 0.3.0 gives.
