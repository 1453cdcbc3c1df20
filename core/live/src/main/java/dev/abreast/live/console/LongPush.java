package dev.abreast.live.console;

import dev.abreast.live.cut.Cut;
import org.jspecify.annotations.Nullable;

/**
 * A cut that waits while the slow lane encodes its members, which would hold up every other console
 * of its lane. Newer cuts wait behind it, or a member that keeps changing would never be sent. The
 * lane's thread owns it.
 */
final class LongPush {
  final Cut cut;

  /** When the node learnt of the revisions in the cut. */
  final long dueSinceMillis;

  /** Whether it goes out as soon as it is encoded, even if the socket is full by then. */
  final boolean keepsTurn;

  /** The JSON of each member, once it is made. */
  byte @Nullable [][] bodies;

  LongPush(Cut cut, long dueSinceMillis, boolean keepsTurn) {
    this.keepsTurn = keepsTurn;
    this.cut = cut;
    this.dueSinceMillis = dueSinceMillis;
  }
}
