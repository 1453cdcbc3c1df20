package dev.abreast.cypher.value;

/**
 * Which meaning Cypher has. A logged commit must replay as it first ran, so the log picks the
 * edition by its feature level, and an edition that has been released never changes, faults
 * included. Reads and views use the newest.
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

  /** That of feature level 7. */
  SIXTH;

  public static final Edition NEWEST = SIXTH;

  public boolean atLeast(Edition other) {
    return compareTo(other) >= 0;
  }
}
