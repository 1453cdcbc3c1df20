package dev.abreast.server;

/** The heap for the parameters and rows that all {@link GuardConsole}s keep. Their lane owns it. */
final class GuardRoom {
  /** Few consoles are open at once, so each may always keep this much. */
  private static final int FREE_BYTES = 64 << 10;

  private final long mostBytes;
  private long bytes;

  GuardRoom(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * Notes a change in what one console keeps, and returns whether it may go on. Only what the
   * others keep counts against it, so guards of any size get their turn.
   */
  boolean resize(long before, long after) {
    long ofOthers = bytes - before;
    bytes = ofOthers + after;
    return after <= Math.max(before, FREE_BYTES) || ofOthers < mostBytes;
  }
}
