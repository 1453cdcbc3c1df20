package dev.abreast.simulation;

/** What the simulation checks. Each has a {@link Bug} which shows that its check fires. */
enum Promise {
  /** A commit has the oracle's outcome, once, and one that was refused never applies. */
  COMMITS_KEPT_ONCE,

  /** The client accepts each push, and then every member equals the oracle at its revision. */
  PUSHES_EXACT,

  /** A group's revisions strictly increase, across reconnects, and each base is the one before. */
  PUSHES_IN_ORDER,

  /** A push's {@code first} lies in its span, and the group was unchanged just before it. */
  FIRST_IS_TRUE,

  /** A read equals the oracle at its revision. */
  READS_EXACT,

  /** A read, a sync or a first snapshot is at the revision that it asked for, or is refused. */
  READS_FRESH,

  /** A group that stays well behind, while its node speaks, does not stay live at the client. */
  OLD_DATA_NEVER_LOOKS_LIVE,

  /** With no writes, a row still changes when time passes its threshold. */
  TIME_MOVES_ROWS,

  /** A sound request gets no error that blames it, and a faulty one is refused. */
  ANSWERS_FIT_REQUESTS,

  /** No node halts, and all end ready, with the same history. */
  NODES_RECOVER,

  /** In the end every request has an answer, and every group is live at the last revision. */
  EVERYTHING_SETTLES,

  /** Once the clients have left, no node holds a group, a read, a view or a watch. */
  NOTHING_LEAKS
}
