package dev.abreast.live.upkeep;

/**
 * How soon some work is due, on the coordinator and on the workers alike.
 *
 * @param rank the least goes first
 */
record Urgency(long rank, Kind kind) {
  enum Kind {
    /** The coordinator does it in the turn in which it comes. */
    PROMPT,

    /** The coordinator takes it in slices, and leaves all advances to the workers. */
    BURST,

    /** A burst so large that its advances should give way to the node's other threads. */
    BULK
  }

  boolean isPrompt() {
    return kind == Kind.PROMPT;
  }
}
