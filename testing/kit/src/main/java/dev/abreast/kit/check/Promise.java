package dev.abreast.kit.check;

import java.util.Set;

/** What Abreast promises its clients. A test plants a bug for each, to see its check fire. */
public enum Promise {
  /** An acknowledged commit is in every later read exactly once, and a refused one in none. */
  COMMITS_KEPT_ONCE,

  /** No two commits share a revision. */
  REVISIONS_UNIQUE,

  /** Revisions leave no gaps, but for the empty commits that a resume or a modify may cause. */
  REVISIONS_DENSE,

  /**
   * A commit's revision is above all that were seen before it was sent. Attempts that were told
   * that they applied nothing do not count as sent.
   */
  REVISIONS_FOLLOW_REAL_TIME,

  /** A revision has one time, and times never go back. */
  TIME_NEVER_GOES_BACK,

  /** An accepted commit's guards held, and a refused one's did not. */
  GUARDS_DECIDE,

  /** For 60 s, a commit that is sent again gets its first outcome. */
  RETRIES_GET_FIRST_OUTCOME,

  /** After each push, every member equals a fresh query at the push's revision. */
  PUSHES_EXACT,

  /** A group's revisions strictly increase, across reconnects, and each base is the one before. */
  PUSHES_IN_ORDER,

  /** A push's {@code first} lies in its span, and the group was unchanged just before it. */
  FIRST_IS_TRUE,

  /** A read equals a fresh query at its revision. */
  READS_EXACT,

  /** A read, a sync or a first snapshot is at the revision that it asked for, or is refused. */
  READS_FRESH,

  /** A group that is well behind is told so, or hears nothing at all. */
  OLD_DATA_NEVER_LOOKS_LIVE,

  /** With no writes, a row still changes when time passes its threshold. */
  TIME_MOVES_ROWS,

  /** The change feed gives each revision once, in order, with what that revision did. */
  FEED_COMPLETE,

  /** Every message is readable, and a sound request gets no error that blames it. */
  ANSWERS_FIT_REQUESTS,

  /** A rolling restart fails no commit at the client library. */
  RESTARTS_FAIL_NO_COMMIT,

  /** No node exits by itself, and all become ready after each fault. */
  NODES_RECOVER,

  /** No node's memory keeps growing under a load whose data does not. */
  MEMORY_LEVELS_OFF,

  /** Once the clients have left, no node holds a group, a read, a view or a watch. */
  NOTHING_LEAKS,

  /** In the end every commit has an outcome, and every console is at the last revision. */
  EVERYTHING_SETTLES;

  /** Those that no record shows, which the simulation checks from inside. */
  public static final Set<Promise> SIMULATED_ONLY = Set.of(TIME_MOVES_ROWS, NOTHING_LEAKS);
}
