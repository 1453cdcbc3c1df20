package dev.abreast.cypher.value;

/**
 * Which meaning Cypher has. Up to feature level 6 the log holds queries, which must replay as they
 * first ran. So each of those levels has an edition that never changes, faults included. Everything
 * else uses the newest, and no log depends on that.
 */
public enum Edition {
  /** That of feature level 2. */
  FIRST,

  /** That of feature level 3. */
  SECOND,

  /** That of feature level 4. */
  THIRD,

  /** That of feature level 5. */
  FOURTH,

  /** That of feature level 6. */
  FIFTH,

  /** Today's. It may change with no new edition or feature level. */
  SIXTH;

  public static final Edition NEWEST = SIXTH;

  public boolean atLeast(Edition other) {
    return compareTo(other) >= 0;
  }
}
