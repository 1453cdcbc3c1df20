package dev.abreast.live.console;

/**
 * Says when a console whose groups have lagged is due an {@code alive}. Only that or a push makes a
 * group live again, and a connection that is busy with other answers is never silent.
 *
 * <p>A client that reads the notice late ignores the first {@code alive}, so more follow, ever
 * further apart. Its lane's thread owns it.
 */
final class AllClear {
  /** A client waits 1.5 s after the last notice. */
  private static final long FIRST_WAIT_MILLIS = 2000;

  private long noticeMillis;
  private long dueMillis = Long.MAX_VALUE;

  void onNotice(long nowMillis) {
    noticeMillis = nowMillis;
    dueMillis = nowMillis + FIRST_WAIT_MILLIS;
  }

  boolean takeTurn(long nowMillis) {
    if (nowMillis < dueMillis) {
      return false;
    }
    dueMillis = nowMillis + (nowMillis - noticeMillis);
    return true;
  }
}
