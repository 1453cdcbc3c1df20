package dev.abreast.live.console;

import dev.abreast.live.cut.Cut;

/**
 * A cut that waits while the slow lane encodes its whole members, which would hold up every other
 * console of its lane. Newer cuts wait behind it, or a member that keeps changing would never be
 * sent. The lane's thread owns it.
 */
final class LongPush {
  final Cut cut;

  /** When the node learnt of the revisions in the cut. */
  final long dueSinceMillis;

  boolean encoded;

  LongPush(Cut cut, long dueSinceMillis) {
    this.cut = cut;
    this.dueSinceMillis = dueSinceMillis;
  }
}
